//! Settings that are read from the file `$PROBE` while the store runs, and times that are written beside it.
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::Write;

#[derive(Default)]
struct Probe {
    text: String,
    knobs: BTreeMap<String, usize>,
    times: BTreeMap<(u8, bool), (u64, Vec<u32>)>,
    counts: BTreeMap<&'static str, u64>,
}
thread_local!(static PROBE: RefCell<Probe> = RefCell::default());

pub fn knob(name: &str, default: usize) -> usize {
    PROBE.with_borrow(|it| it.knobs.get(name).copied().unwrap_or(default))
}
pub fn count(name: &'static str, n: usize) {
    PROBE.with_borrow_mut(|it| *it.counts.entry(name).or_default() += n as u64);
}
pub fn time(kind: (u8, bool), bytes: usize, us: u32) {
    PROBE.with_borrow_mut(|it| {
        let entry = it.times.entry(kind).or_default();
        entry.0 += bytes as u64;
        entry.1.push(us);
    });
}
pub fn tick() {
    let Ok(path) = std::env::var("PROBE") else { return };
    let text = std::fs::read_to_string(&path).unwrap_or_default();
    PROBE.with_borrow_mut(|it| {
        if text == it.text {
            return;
        }
        let mut line = format!("{}|", it.text.trim());
        for ((lane, is_read), (bytes, mut us)) in std::mem::take(&mut it.times) {
            us.sort_unstable();
            let at = |q: usize| us[us.len() * q / 1000];
            let name = ["J", "P", "B", "G"][lane as usize];
            let way = if is_read { "r" } else { "w" };
            line += &format!("{name}{way}={},{bytes},{},{},{} ", us.len(), at(500), at(990), at(999));
        }
        for (name, n) in std::mem::take(&mut it.counts) {
            line += &format!("{name}={n} ");
        }
        line.push('\n');
        let file = std::fs::File::options().append(true).create(true).open(path + ".out");
        _ = file.and_then(|mut file| file.write_all(line.as_bytes()));
        let pairs = text.split_whitespace().filter_map(|it| it.split_once('='));
        it.knobs = pairs.map(|(k, v)| (k.into(), v.parse().unwrap())).collect();
        it.text = text;
    });
}
