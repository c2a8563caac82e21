//! The table of a lived-in run, and the targets that its first column is held to.

use super::{Column, Report, Subject, TAIL_SAMPLES};
use crate::performance::table::{Table, Target, round};

/// The fill at which rates are the mark for those of a fuller cluster.
const REFERENCE_FILL_PERCENT: u8 = 30;
const AGAINST_REFERENCE_FILL: Target = Target::AtLeast(0.9);
const MAX_ERROR_CHARACTERS: usize = 100;

/// How a line's figure comes from a column's results, which are named by JSON pointers.
#[derive(Clone, Copy)]
enum Figure {
    Plain(&'static str),
    /// A rate, which must hold up as the disks fill.
    Rate(&'static str),
    Milliseconds(&'static str),
    Quotient(&'static str, &'static str),
}

/// What the first column's figure is held to.
#[derive(Clone, Copy)]
enum Goal {
    None,
    AtLeast(f64),
    AtMost(f64),
    /// At least so many times the figure of Ceph's three replicas.
    TimesReplicas(f64),
}

const LINES: &[(&str, Figure, Goal)] = {
    use Figure::{Milliseconds, Plain, Quotient, Rate};
    &[
        ("times overwritten", Plain("/age_passes"), Goal::None),
        (
            "4K writes/s",
            Rate("/write-4k/iops"),
            Goal::TimesReplicas(1.3),
        ),
        (
            "per CPU-s",
            Plain("/write-4k/ios_per_cpu_second"),
            Goal::TimesReplicas(10.0),
        ),
        ("disk bytes/byte", Plain("/write-4k-disk"), Goal::None),
        ("network bytes/byte", Plain("/write-4k-network"), Goal::None),
        (
            "lone write ms",
            Milliseconds("/lone-write/write/p50_us"),
            Goal::None,
        ),
        (
            "4K reads/s",
            Rate("/read-4k/iops"),
            Goal::TimesReplicas(0.9),
        ),
        (
            "per CPU-s",
            Plain("/read-4k/ios_per_cpu_second"),
            Goal::TimesReplicas(2.0),
        ),
        (
            "device reads/read",
            Plain("/device_reads_per_read"),
            Goal::None,
        ),
        (
            "reads/cold fragment",
            Plain("/disk_reads_per_fragment"),
            Goal::AtMost(1.1),
        ),
        (
            "64K writes MB/s",
            Rate("/write-64k/megabytes_per_second"),
            Goal::TimesReplicas(1.1),
        ),
        ("disk bytes/byte", Plain("/write-64k-disk"), Goal::None),
        (
            "network bytes/byte",
            Plain("/write-64k-network"),
            Goal::None,
        ),
        (
            "1M writes MB/s",
            Rate("/write-1m/megabytes_per_second"),
            Goal::TimesReplicas(2.0),
        ),
        ("disk bytes/byte", Plain("/write-1m-disk"), Goal::None),
        ("network bytes/byte", Plain("/write-1m-network"), Goal::None),
        (
            "1M reads fresh MB/s",
            Plain("/fresh-read/megabytes_per_second"),
            Goal::None,
        ),
        (
            "1M reads aged MB/s",
            Rate("/aged-read/megabytes_per_second"),
            Goal::TimesReplicas(1.3),
        ),
        (
            "aged/fresh",
            Quotient("/aged-read/iops", "/fresh-read/iops"),
            Goal::AtLeast(0.8),
        ),
        ("mix I/Os/s", Plain("/mix/iops"), Goal::None),
        ("per CPU-s", Plain("/mix/ios_per_cpu_second"), Goal::None),
        (
            "read p99.9 ms",
            Milliseconds("/mix/read/p999_us"),
            Goal::None,
        ),
        (
            "write p99.9 ms",
            Milliseconds("/mix/write/p999_us"),
            Goal::None,
        ),
        ("main I/Os/s", Plain("/main/iops"), Goal::None),
        ("per CPU-s", Plain("/main/ios_per_cpu_second"), Goal::None),
        (
            "read p99.9 ms",
            Milliseconds("/main/read/p999_us"),
            Goal::AtMost(5.0),
        ),
        (
            "write p99.9 ms",
            Milliseconds("/main/write/p999_us"),
            Goal::AtMost(10.0),
        ),
        ("provider I/Os/s", Plain("/provider/iops"), Goal::None),
        (
            "per CPU-s",
            Plain("/provider/ios_per_cpu_second"),
            Goal::None,
        ),
        (
            "read p99.9 ms",
            Milliseconds("/provider/read/p999_us"),
            Goal::AtMost(5.0),
        ),
        (
            "write p99.9 ms",
            Milliseconds("/provider/write/p999_us"),
            Goal::AtMost(10.0),
        ),
        (
            "overwrite MB/s",
            Plain("/overwrite/megabytes_per_second"),
            Goal::None,
        ),
        (
            "longest wait ms",
            Milliseconds("/overwrite/write/max_us"),
            Goal::None,
        ),
        ("highest rate in bounds", Plain("/highest_rate"), Goal::None),
        (
            "calm mix: read p99.9/p50",
            Quotient("/calm-mix/read/p999_us", "/calm-mix/read/p50_us"),
            Goal::None,
        ),
        (
            "with a staller",
            Quotient("/stalled-mix/read/p999_us", "/stalled-mix/read/p50_us"),
            Goal::AtMost(3.0),
        ),
        (
            "bare disk",
            Quotient("/bare-mix-p999_us", "/bare-mix-p50_us"),
            Goal::None,
        ),
        (
            "calm 4K reads: p99.9/p50",
            Quotient("/calm-reads/read/p999_us", "/calm-reads/read/p50_us"),
            Goal::None,
        ),
        (
            "with a staller",
            Quotient("/stalled-reads/read/p999_us", "/stalled-reads/read/p50_us"),
            Goal::AtMost(3.0),
        ),
        (
            "bare disk",
            Quotient("/bare-reads-p999_us", "/bare-reads-p50_us"),
            Goal::None,
        ),
        (
            "takeover ms",
            Milliseconds("/takeover_us"),
            Goal::AtMost(100.0),
        ),
        (
            "death: longest read ms",
            Milliseconds("/death/read/max_us"),
            Goal::AtMost(50.0),
        ),
        (
            "longest write ms",
            Milliseconds("/death/write/max_us"),
            Goal::AtMost(50.0),
        ),
        (
            "quiet: read p99 ms",
            Milliseconds("/quiet_us/0"),
            Goal::AtMost(5.0),
        ),
        (
            "write p99 ms",
            Milliseconds("/quiet_us/1"),
            Goal::AtMost(10.0),
        ),
        ("rebuild s", Plain("/rebuild_seconds"), Goal::None),
        (
            "write p99 ms",
            Milliseconds("/rebuild/write/p99_us"),
            Goal::None,
        ),
        (
            "one volume: 4K writes/s",
            Plain("/volume-write-4k/iops"),
            Goal::None,
        ),
        (
            "32K writes MB/s",
            Plain("/volume-write-32k/megabytes_per_second"),
            Goal::None,
        ),
        ("4K reads/s", Plain("/volume-read-4k/iops"), Goal::None),
        ("trace I/Os/s", Plain("/trace/iops"), Goal::None),
        ("per CPU-s", Plain("/trace/ios_per_cpu_second"), Goal::None),
        (
            "lone read ms",
            Milliseconds("/lone-read/read/p50_us"),
            Goal::None,
        ),
        (
            "one guest: 4K reads/s",
            Plain("/one-read-4k/iops"),
            Goal::None,
        ),
        ("4K writes/s", Plain("/one-write-4k/iops"), Goal::None),
        (
            "1M writes MB/s",
            Plain("/one-write-1m/megabytes_per_second"),
            Goal::None,
        ),
        (
            "1M reads MB/s",
            Plain("/one-read-1m/megabytes_per_second"),
            Goal::None,
        ),
        ("write errors", Plain("/write_errors"), Goal::AtMost(0.0)),
        ("peak files/data", Plain("/peak_space"), Goal::AtMost(1.8)),
        ("start s", Plain("/start_seconds"), Goal::AtMost(5.0)),
    ]
};

fn number_at(column: &Column, pointer: &str) -> Option<f64> {
    let (name, rest) = pointer[1..].split_at(pointer[1..].find('/').unwrap_or(pointer.len() - 1));
    column.results.get(name)?.pointer(rest)?.as_f64()
}

impl Figure {
    /// Whether this is a p99.9, or comes from one, that has too few samples to be relied on.
    fn is_rough(self, column: &Column) -> bool {
        let (Self::Milliseconds(pointer) | Self::Quotient(pointer, _)) = self else {
            return false;
        };
        let latency = pointer.strip_suffix("/p999_us");
        let count = latency.and_then(|it| number_at(column, &format!("{it}/count")));
        count.is_some_and(|count| count < TAIL_SAMPLES as f64)
    }

    fn of(self, column: &Column) -> Option<f64> {
        let at = |pointer| number_at(column, pointer);

        let figure = match self {
            Self::Plain(pointer) | Self::Rate(pointer) => at(pointer)?,
            Self::Milliseconds(pointer) => at(pointer)? / 1e3,
            Self::Quotient(above, below) => at(above)? / at(below)?,
        };
        figure.is_finite().then_some(figure)
    }
}

/// The conditions, a Markdown table of the lines that were measured, and why any column is
/// incomplete.
pub(crate) fn table(report: &Report) -> String {
    let names: Vec<_> = report.columns.iter().map(Column::name).collect();
    let headings: Vec<_> = [""]
        .into_iter()
        .chain(names.iter().map(String::as_str))
        .chain(["targets"])
        .collect();
    let mut table = Table::new(&headings);

    for &(title, figure, goal) in LINES {
        let figures: Vec<_> = report
            .columns
            .iter()
            .map(|column| figure.of(column))
            .collect();
        if figures.iter().any(Option::is_some) {
            let cell = |(number, column): (Option<f64>, _)| match number {
                None => "-".into(),
                Some(0.0) => "0".into(),
                Some(number) if figure.is_rough(column) => format!("~{}", round(number)),
                Some(number) => round(number),
            };
            table.line(
                title,
                figures
                    .into_iter()
                    .zip(&report.columns)
                    .map(cell)
                    .chain([verdicts(report, figure, goal)]),
            );
        }
    }

    let mut text = format!("{}\n\n{}", report.conditions, table.end());
    for column in &report.columns {
        if let Some(error) = &column.error {
            let start: String = error
                .chars()
                .take_while(|&letter| letter != '\n')
                .take(MAX_ERROR_CHARACTERS)
                .collect();
            text += &format!("\n{} FAILED: {start}", column.name());
        }
    }
    text
}

/// The first column against each target that this run has the figures to judge. Only a lived-in one
/// is judged.
fn verdicts(report: &Report, figure: Figure, goal: Goal) -> String {
    let first = &report.columns[0];
    let Some(ours) = figure
        .of(first)
        .filter(|_| first.subject == Subject::Stonework && !figure.is_rough(first))
    else {
        return String::new();
    };

    let against = |what: &str, is_wanted: &dyn Fn(&Column) -> bool, target: Target| {
        let theirs = figure.of(report.columns[1..]
            .iter()
            .find(|column| is_wanted(column))?)?;
        Some(format!(
            "{:.2}x {what} {}",
            ours / theirs,
            verdict(target, ours / theirs)
        ))
    };

    let main = match goal {
        Goal::None => None,
        Goal::AtLeast(bound) => Some(verdict(Target::AtLeast(bound), ours)),
        Goal::AtMost(bound) => Some(verdict(Target::AtMost(bound), ours)),
        Goal::TimesReplicas(times) => against(
            "rep",
            &|column| column.subject == Subject::CephRep,
            Target::AtLeast(times),
        ),
    };
    let reference = against(
        "30%",
        &|column| column.fill_percent == Some(REFERENCE_FILL_PERCENT),
        AGAINST_REFERENCE_FILL,
    );
    let reference = reference.filter(|_| matches!(figure, Figure::Rate(_)));

    main.into_iter()
        .chain(reference)
        .collect::<Vec<_>>()
        .join("; ")
}

fn verdict(target: Target, figure: f64) -> String {
    let [bound, verdict] = target.judge(Some(figure), "");
    format!(
        "{} {}",
        bound.replace(' ', ""),
        verdict.replace("**missed**", "MISSED")
    )
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// Every row that is measured by default, with this rate in all of them.
    fn column(subject: Subject, fill_percent: Option<u8>, rate: f64) -> Column {
        let latency = json!({ "p50_us": 750.0, "p999_us": 12_345.0, "max_us": 1_234_567.0 });
        let step = json!({
            "iops": rate, "ios_per_cpu_second": rate, "megabytes_per_second": rate / 10.0, "read": latency, "write": latency,
        });
        let steps = [
            "fresh-read",
            "write-4k",
            "lone-write",
            "read-4k",
            "aged-read",
            "write-64k",
            "overwrite",
            "mix",
            "write-1m",
        ];
        let plain = [
            "age_passes",
            "device_reads_per_read",
            "disk_reads_per_fragment",
            "peak_space",
            "start_seconds",
        ];

        let mut results: serde_json::Map<_, _> = steps
            .into_iter()
            .map(|name| (name.into(), step.clone()))
            .collect();
        results.extend(plain.map(|name| (name.into(), Value::from(1.5))));
        results.insert("write_errors".into(), 0.into());
        Column {
            subject,
            fill_percent,
            error: None,
            results,
        }
    }

    #[test]
    fn a_tail_of_too_few_requests_is_marked_and_not_judged() {
        let mut column = column(Subject::Stonework, Some(85), 1.0);
        let latency = |count| json!({ "count": count, "p999_us": 4000.0 });
        let step = json!({ "read": latency(49_999), "write": latency(50_000) });
        column.add("provider", step).unwrap();

        let text = table(&Report {
            machine: String::new(),
            commit: String::new(),
            conditions: String::new(),
            columns: vec![column],
        });
        assert!(text.contains("| read p99.9 ms | ~4.00 |  |"), "{text}");
        assert!(
            text.contains("| write p99.9 ms | 4.00 | ≤10 met |"),
            "{text}"
        );
    }

    #[test]
    fn five_columns_fit_in_2000_characters_and_the_first_is_judged_against_the_others() {
        let columns = vec![
            column(Subject::Stonework, Some(85), 12_000.0),
            column(Subject::Stonework, Some(30), 20_000.0),
            column(Subject::Cached, None, 100_000.0),
            column(Subject::CephRep, None, 10_000.0),
            column(Subject::CephEc, None, 2_000.0),
        ];
        let conditions =
            "4+2, 4 KiB blocks, 8G of data, cache 1/64, 30 s for each figure, 16 cores".into();
        let text = table(&Report {
            machine: String::new(),
            commit: String::new(),
            conditions,
            columns,
        });

        assert!(text.len() < 2000, "{} bytes:\n{text}", text.len());
        assert!(
            text.contains("| 2,000 | 1.20x rep ≥1.3 MISSED; 0.60x 30% ≥0.9 MISSED |"),
            "{text}"
        );
        assert!(text.contains("| 1.20x rep ≥1.1 met; "), "{text}");
        assert!(
            text.contains("| write errors | 0 | 0 | 0 | 0 | 0 | ≤0 met |"),
            "{text}"
        );
        assert!(!text.contains("large"), "{text}");
    }
}
