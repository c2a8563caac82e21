//! The gateways' rate and latency, over the last minutes.

use ratatui::prelude::*;
use ratatui::widgets::{Axis, Chart, Dataset, GraphType};
use stonework_control::{Load, RequestRate, Size};

use super::panel::panel;

const READS: Color = Color::Cyan;
const WRITES: Color = Color::Yellow;

pub fn draw(frame: &mut Frame, area: Rect, history: &[Load]) {
    let [left, right] = Layout::horizontal([Constraint::Fill(1); 2])
        .spacing(2)
        .areas(area);
    let latest = history.last().copied().unwrap_or_default();
    let both = |text: fn(&RequestRate) -> String| {
        Line::from(vec![
            format!("r {}", text(&latest.reads)).fg(READS),
            "  ".into(),
            format!("w {}", text(&latest.writes)).fg(WRITES),
        ])
    };
    let throughput = both(|rate| {
        format!(
            "{} ({})",
            amount(rate.per_second),
            Size(rate.bytes_per_second).rounded()
        )
    });
    plot(
        frame,
        left,
        ("Reads and writes a second", throughput),
        history,
        |rate| Some(rate.per_second),
        amount,
    );
    let tail = both(|rate| {
        [rate.p50_us, rate.p99_us]
            .map(|us| us.map_or("-".into(), |us| latency(us.into())))
            .join("/")
    });
    plot(
        frame,
        right,
        ("Latency: p50/p99; p99 is plotted", tail),
        history,
        |rate| rate.p99_us.map(u64::from),
        latency,
    );
}

fn plot(
    frame: &mut Frame,
    area: Rect,
    (title, latest): (&str, Line),
    history: &[Load],
    value: fn(&RequestRate) -> Option<u64>,
    label: fn(u64) -> String,
) {
    let block = panel(title);
    let [legend, canvas] =
        Layout::vertical([Constraint::Length(1), Constraint::Fill(1)]).areas(block.inner(area));
    let seconds = usize::from(canvas.width) * 2;
    let points = |kind: fn(&Load) -> &RequestRate| -> Vec<(f64, f64)> {
        let newest_first = history.iter().rev().take(seconds).enumerate();
        newest_first
            .filter_map(|(age, load)| Some((-(age as f64), value(kind(load))? as f64)))
            .collect()
    };
    let reads = points(|load| &load.reads);
    let writes = points(|load| &load.writes);
    let top = reads
        .iter()
        .chain(&writes)
        .map(|&(_, value)| value)
        .fold(1.0, f64::max);
    let line = |points, color| {
        Dataset::default()
            .data(points)
            .marker(symbols::Marker::Braille)
            .graph_type(GraphType::Line)
            .fg(color)
    };
    let chart = Chart::new(vec![line(&reads, READS), line(&writes, WRITES)])
        .x_axis(Axis::default().bounds([-(seconds as f64), 0.0]))
        .y_axis(
            Axis::default()
                .bounds([0.0, top])
                .labels(["0".into(), label(top as u64)])
                .dark_gray(),
        );
    frame.render_widget(block, area);
    frame.render_widget(latest, legend);
    frame.render_widget(chart, canvas);
}

fn amount(count: u64) -> String {
    match count {
        ..10_000 => count.to_string(),
        10_000..1_000_000 => format!("{}k", count / 1000),
        _ => format!("{:.2}M", count as f64 / 1e6),
    }
}

fn latency(us: u64) -> String {
    match us {
        ..1000 => format!("{us} µs"),
        1000..1_000_000 => format!("{:.1} ms", us as f64 / 1e3),
        _ => format!("{:.1} s", us as f64 / 1e6),
    }
}
