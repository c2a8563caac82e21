//! The table of the busiest volumes, followed by the largest.

use ratatui::layout::Constraint::{Length, Min};
use ratatui::prelude::*;
use ratatui::widgets::{Row, Table};
use stonework_control::{Overview, VolumeLoad};

use super::panel::panel;
use crate::usage::rounded;

const HEADINGS: [&str; 7] = [
    "NAME",
    "READS/S",
    "WRITES/S",
    "READ/S",
    "WRITTEN/S",
    "USED",
    "SNAPSHOTS",
];

/// The lines that the whole table would take.
pub fn height(overview: &Overview) -> u16 {
    match listed(overview).count() {
        0 => 0,
        rows => rows as u16 + 2,
    }
}

pub fn draw(frame: &mut Frame, area: Rect, overview: &Overview) {
    let widths = [Min(12)]
        .into_iter()
        .chain([8, 8, 10, 10, 10, 10].map(Length));
    let table = Table::new(listed(overview).map(row), widths)
        .header(Row::new(HEADINGS).dark_gray())
        .block(panel("Volumes, busiest and then largest"));
    frame.render_widget(table, area);
}

fn listed(overview: &Overview) -> impl Iterator<Item = &VolumeLoad> {
    let busiest = &overview.busiest_volumes;
    let others = overview
        .largest_volumes
        .iter()
        .filter(|it| !busiest.contains(it));
    busiest.iter().chain(others)
}

fn row(volume: &VolumeLoad) -> Row<'_> {
    let io = volume.io_per_second;
    Row::new([
        volume.name.clone(),
        io.reads.to_string(),
        io.writes.to_string(),
        rounded(io.read_bytes),
        rounded(io.written_bytes),
        rounded(volume.usage.used_bytes),
        rounded(volume.usage.snapshot_bytes),
    ])
}
