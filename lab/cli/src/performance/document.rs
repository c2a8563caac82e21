//! Puts the tables and plots into results/PERFORMANCE.md.
//!
//! People write the prose of that document. So only what lies between `<!-- bench:NAME -->` and
//! `<!-- /bench:NAME -->` is replaced.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, bail};

use crate::performance::record::{Record, Records};
use crate::performance::rows::{ROWS, efficiency, faults, footprint, lived_in, peers};
use crate::performance::table::Table;
use crate::performance::{Arguments, plots};

pub(crate) fn draw(arguments: &Arguments) -> Result<PathBuf> {
    let folder = arguments.records();
    let records = ROWS
        .iter()
        .map(|row| Ok((row.name, Record::load(&folder, row.name)?)))
        .collect::<Result<_>>()?;
    let parts = [
        ("machine", machines(&records)),
        ("lived-in", lived_in::table(&records)),
        ("number", efficiency::table(&records)),
        (
            "latency-against-load",
            plots::latency_against_load(&records, &folder)?,
        ),
        ("block-sizes", efficiency::table_of_block_sizes(&records)),
        ("ceph", peers::table_of_ceph(&records)),
        ("from-disk", peers::table_of_disk(&records)),
        ("depth-1", peers::table_of_nbdkit(&records)),
        ("slow-liars", faults::table_of_liars(&records)),
        ("tail", plots::tail(&records, &folder)?),
        ("killed", faults::table_of_kills(&records)),
        ("space", footprint::table_of_space(&records)),
        ("idle", footprint::table_of_idling(&records)),
        ("rows", rows(&records)),
    ];
    fs::create_dir_all(arguments.out().join("results"))?;
    let path = arguments.out().join("results/PERFORMANCE.md");
    let mut text = if path.exists() {
        fs::read_to_string(&path)?
    } else {
        "# Performance\n".into()
    };
    for (name, part) in parts {
        replace(&mut text, name, &part)?;
    }
    fs::write(&path, text)?;
    Ok(path)
}

/// A part whose markers are missing goes at the end.
fn replace(text: &mut String, name: &str, part: &str) -> Result<()> {
    let opening = format!("<!-- bench:{name} -->");
    let closing = format!("<!-- /bench:{name} -->");
    let marked = format!("{opening}\n\n{}\n\n{closing}", part.trim_end());
    match (text.find(&opening), text.find(&closing)) {
        (Some(start), Some(end)) if start < end => {
            text.replace_range(start..end + closing.len(), &marked)
        }
        (None, None) => *text += &format!("\n{marked}\n"),
        _ => bail!(
            "PERFORMANCE.md needs {opening} and then {closing}\nhint: mend them, and use --render"
        ),
    }
    Ok(())
}

fn machines(records: &Records) -> String {
    let peers = records
        .values()
        .flat_map(|record| record.runs("peer").0)
        .filter_map(|version| version.as_str());
    let peers = peers.map(|version| version.split(" (").next().unwrap_or(version));
    let mut lines = Vec::new();
    for line in records
        .values()
        .map(|record| record.machine.as_str())
        .chain(peers)
        .filter(|line| !line.is_empty())
    {
        if !lines.contains(&line) {
            lines.push(line);
        }
    }
    let failed = records.iter().filter(|(_, record)| record.error.is_some());
    let failed = failed.map(|(name, _)| {
        format!("- **The row `{name}` failed**: its figures are incomplete or void.\n")
    });
    let list: String = lines
        .iter()
        .map(|line| format!("- {line}\n"))
        .chain(failed)
        .collect();
    if list.is_empty() {
        "Nothing has been measured.".into()
    } else {
        list
    }
}

fn rows(records: &Records) -> String {
    let mut table = Table::new(&["row", "commit", "seconds", "GB of disk", "outcome"]);
    for (name, record) in ROWS.iter().map(|row| (row.name, &records[row.name])) {
        if record.commit.is_empty() {
            table.line(name, ["", "", "", "not measured"].map(String::from));
            continue;
        }
        let failure = |error: &String| {
            format!(
                "**failed**: {}",
                error.lines().next().unwrap_or("").replace('|', "/")
            )
        };
        let cells = [
            record.commit.clone(),
            record.seconds.to_string(),
            format!("{:.1}", record.most_disk_bytes as f64 / 1e9),
            record.error.as_ref().map_or("done".into(), failure),
        ];
        table.line(
            &format!("[{name}](../results/performance/{name}.json)"),
            cells,
        );
    }
    table.end()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prose_outlives_redrawing_and_half_a_pair_of_markers_is_refused() {
        let mut text = String::from("before\n");
        replace(&mut text, "a", "old").unwrap();
        text += "after\n";
        replace(&mut text, "a", "new").unwrap();
        assert_eq!(
            text,
            "before\n\n<!-- bench:a -->\n\nnew\n\n<!-- /bench:a -->\nafter\n"
        );
        assert!(replace(&mut text.replace("<!-- /bench:a -->", ""), "a", "newer").is_err());
    }
}
