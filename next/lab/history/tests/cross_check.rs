//! The checker agrees with Porcupine, and copes with histories far beyond Porcupine's reach.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_lab_history::{Action, NEVER, Record, Value, check, porcupine};

/// Runs a true register, one call every `gap_ns` or less, and blurs each call by up to `blur_ns` on
/// each side.
fn good_history(
    random: &mut ChaCha8Rng,
    calls: u64,
    gap_ns: u64,
    blur_ns: u64,
    trim_share: f64,
) -> Vec<Record> {
    let (mut now_ns, mut current) = (blur_ns, Value::Zeros);
    let call = |number| {
        now_ns += random.random_range(0..=gap_ns);
        let invoked_ns = now_ns - random.random_range(0..=blur_ns);
        let mut ended_ns = now_ns + random.random_range(0..=blur_ns);
        let value = if random.random_bool(trim_share) {
            Value::Zeros
        } else {
            Value::Written(number)
        };
        let action = match random.random_range(0..20) {
            0..10 => Action::Read(current),
            10..18 => Action::Write(value),
            18 => Action::Attempt(value),
            _ => {
                ended_ns = NEVER;
                Action::Attempt(value)
            }
        };
        if action == Action::Write(value) || (action == Action::Attempt(value) && random.random()) {
            current = value;
        }
        Record::whole(0, 0, number as u32, invoked_ns, ended_ns, action)
    };
    (1..=calls).map(call).collect()
}

/// Makes a read return zeros or the value of a nearby call, which may or may not be legal.
fn spoil(random: &mut ChaCha8Rng, history: &mut [Record]) {
    let index = random.random_range(0..history.len());
    let nearby =
        history[random.random_range(index.saturating_sub(5)..history.len().min(index + 3))];
    let value = match nearby.action {
        Action::Read(value) | Action::Write(value) | Action::Attempt(value) if random.random() => {
            value
        }
        _ => Value::Zeros,
    };
    if let Some(read) = history[index..]
        .iter_mut()
        .find(|call| matches!(call.action, Action::Read(_)))
    {
        read.action = Action::Read(value);
    }
}

#[test]
fn porcupine_gives_the_same_verdicts() {
    let count =
        std::env::var("CROSS_CHECK_HISTORIES").map_or(8_000, |count| count.parse().unwrap());
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut histories = Vec::new();
    for index in 0..count {
        let (calls, blur_ns) = (random.random_range(2..30), random.random_range(0..10));
        let mut history = good_history(&mut random, calls, 3, blur_ns, [0.0, 0.2, 0.5][index % 3]);
        (0..index % 5).for_each(|_| spoil(&mut random, &mut history));
        histories.push(history);
    }
    let mut verdicts = [0; 2];
    for (history, theirs) in histories
        .clone()
        .iter_mut()
        .zip(porcupine::judge(&histories).unwrap())
    {
        let Some(theirs) = theirs else { continue };
        let ours = check(history);
        assert_eq!(ours.violations.is_empty(), theirs, "{ours}\n{history:#?}");
        verdicts[usize::from(theirs)] += 1;
    }
    println!(
        "agreed on {} bad and {} good histories",
        verdicts[0], verdicts[1]
    );
    assert!(
        verdicts.iter().all(|&agreed| agreed > count / 5),
        "{verdicts:?}"
    );
}

#[test]
fn one_stale_read_is_found_among_two_million_calls_by_five_thousand_clients() {
    let mut history = good_history(
        &mut ChaCha8Rng::seed_from_u64(2),
        2_000_000,
        200,
        500_000,
        0.05,
    );
    let started = std::time::Instant::now();
    assert!(check(&mut history).violations.is_empty());
    println!("checked in {:?}", started.elapsed());

    let written = |call: &Record| {
        if let Action::Write(value @ Value::Written(_)) = call.action {
            Some(value)
        } else {
            None
        }
    };
    let old = history[1_000_000..].iter().find_map(written).unwrap();
    let read = history[1_020_000..]
        .iter_mut()
        .find(|call| matches!(call.action, Action::Read(_)))
        .unwrap();
    read.action = Action::Read(old);
    let read = *read;
    assert!(check(&mut history).violations[0].calls.contains(&read));
}
