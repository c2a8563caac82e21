//! What `stonework top` shows: the health, the plots, what is wrong, the volumes and the servers.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use ratatui::layout::Constraint::{Fill, Length};
use ratatui::prelude::*;
use ratatui::widgets::{Cell, Paragraph, Row, Table, TableState};
use stonework_control::{Confidence, Health, Overview, ServerState, ServerView, Size, Status};

use super::panel::panel;
use super::{plots, volumes};

const STALE_AFTER: Duration = Duration::from_secs(3);
const STALLED_MS: u32 = 1000;
const MAX_PROBLEMS: usize = 7;
const ORDERS: [&str; 3] = ["worst first", "fullest first", "by rack"];

pub struct Screen {
    overview: Overview,
    heard_at: Instant,
    /// An index of [`ORDERS`].
    order: usize,
    pub table: TableState,
}

/// A server's state in one word, ordered from the most serious.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ServerSummary {
    Suspect,
    Down,
    Full,
    Leaving,
    Rebuilding,
    Slow,
    InSync,
}

impl ServerSummary {
    fn of(server: &ServerView, status: &Status) -> Self {
        let strongest_evidence = status
            .suspects
            .iter()
            .filter(|suspect| suspect.name == server.name)
            .map(|suspect| suspect.weight)
            .max();
        match strongest_evidence {
            Some(Confidence::Likely | Confidence::Certain) => Self::Suspect,
            _ if !server.up && server.state != ServerState::Drained => Self::Down,
            _ if server.full => Self::Full,
            _ if server.state != ServerState::Active => Self::Leaving,
            _ if server.in_sync_groups < server.groups => Self::Rebuilding,
            Some(Confidence::Slow) => Self::Slow,
            None => Self::InSync,
        }
    }

    fn word(self, server: &ServerView) -> Span<'static> {
        match self {
            Self::Suspect => "suspect".magenta().bold(),
            Self::Down => "down".red().bold(),
            Self::Full => "full".red(),
            Self::Leaving => server.state.to_string().into(),
            Self::Rebuilding => "rebuilding".blue(),
            Self::Slow => "slow".yellow(),
            Self::InSync => "in sync".green(),
        }
    }
}

impl Screen {
    pub fn new(overview: Overview) -> Self {
        Self {
            overview,
            heard_at: Instant::now(),
            order: 0,
            table: TableState::new(),
        }
    }

    pub fn update(&mut self, overview: Overview) {
        self.overview = overview;
        self.heard_at = Instant::now();
    }

    pub fn next_order(&mut self) {
        self.order = (self.order + 1) % ORDERS.len();
        self.table = TableState::new();
    }

    pub fn draw(&mut self, frame: &mut Frame) {
        let problems = self.problems();
        let problem_rows = if problems.is_empty() {
            0
        } else {
            problems.len() as u16 + 1
        };
        let plot_rows = (frame.area().height / 4).clamp(5, 12);
        let rows = Layout::vertical([
            Length(2),
            Length(plot_rows),
            Length(problem_rows),
            Length(volumes::height(&self.overview).min(frame.area().height / 4)),
            Fill(1),
            Length(1),
        ]);
        let [summary, plots, attention, busiest, servers, keys] = rows.areas(frame.area());
        frame.render_widget(self.summary(), summary);
        plots::draw(frame, plots, &self.overview.history);
        frame.render_widget(
            Paragraph::new(problems).block(panel("Needs attention")),
            attention,
        );
        volumes::draw(frame, busiest, &self.overview);
        self.draw_servers(frame, servers);
        frame.render_widget("q quit   s sort   ↑ ↓ PgUp PgDn scroll".dark_gray(), keys);
    }

    fn summary(&self) -> Text<'static> {
        let Overview {
            status,
            gateways,
            gateways_up,
            ..
        } = &self.overview;
        let word = format!(" {} ", status.health).bold().reversed();
        let silence = self.heard_at.elapsed();
        let word = match status.health {
            _ if silence >= STALE_AFTER => {
                format!(" the manager last answered {} s ago ", silence.as_secs()).reversed()
            }
            Health::Ok => word.green(),
            Health::Degraded => word.yellow(),
            Health::Unavailable => word.red(),
        };
        let Status {
            servers,
            space,
            groups,
            groups_ok,
            volumes,
            ..
        } = status;
        let up = servers.up;
        let total = servers.total;
        let counts = format!(
            "  servers {up}/{total}   groups {groups_ok}/{groups}   gateways {gateways_up}/{gateways}   volumes {volumes}"
        );
        let mut second = format!(
            "space {} used, {} free",
            Size(space.used_bytes).rounded(),
            Size(space.free_bytes).rounded()
        );
        if let Some(available) = self.overview.available.first() {
            second += &format!("   guests can write {}", Size(available.bytes).rounded());
        }
        if status.health != Health::Ok {
            second += &format!("   repair {}", bar(status.progress_permille.into(), 1000));
        }
        Text::from(vec![word + counts.into(), second.into()])
    }

    fn problems(&self) -> Vec<Line<'static>> {
        let status = &self.overview.status;
        let suspects = status.suspects.iter().map(|suspect| {
            let accusers =
                crate::status::abbreviate(&suspect.accusers, suspect.accuser_count.into());
            let who = format!(", according to {accusers} ({} s ago)", suspect.seconds_ago);
            let color = if suspect.weight == Confidence::Slow {
                Color::Yellow
            } else {
                Color::Magenta
            };
            suspect.name.clone().fg(color).bold()
                + format!(" {}", suspect.misbehaviour).into()
                + who.dark_gray()
        });
        let stalled = self
            .overview
            .busiest
            .iter()
            .filter(|gateway| gateway.oldest_request_ms >= STALLED_MS);
        let stalled = stalled.map(|gateway| {
            format!(
                "{} has a request that has waited {} s",
                gateway.name,
                gateway.oldest_request_ms / 1000
            )
        });
        let plain = stalled
            .chain(status.reasons.iter().chain(&status.notes).cloned())
            .map(Line::from);
        // Neither the suspects nor the other problems may take all the lines.
        let mut lines = Vec::new();
        let total = status.suspects.len() + plain.clone().count();
        lines.extend(suspects.take(MAX_PROBLEMS - plain.clone().count().min(MAX_PROBLEMS / 2)));
        lines.extend(plain.take(MAX_PROBLEMS - lines.len()));
        if total > lines.len() {
            lines.push(
                format!("and {} more; see `stonework status`", total - lines.len())
                    .dark_gray()
                    .into(),
            );
        }
        lines
    }

    fn draw_servers(&mut self, frame: &mut Frame, area: Rect) {
        let Overview {
            status, servers, ..
        } = &self.overview;
        let mut servers: Vec<_> = servers
            .iter()
            .map(|server| (ServerSummary::of(server, status), server))
            .collect();
        match self.order {
            0 => servers.sort_by_key(|&(summary, _)| summary),
            1 => servers
                .sort_by_key(|(_, server)| Reverse(permille(server.used_bytes, capacity(server)))),
            _ => servers.sort_by_key(|&(_, server)| (server.domain.len(), &server.domain)),
        }
        let widest = |cell: fn(&ServerView) -> &String| {
            servers
                .iter()
                .map(|(_, server)| cell(server).len() as u16)
                .fold(4, u16::max)
        };
        let widths = [
            widest(|server| &server.name),
            widest(|server| &server.domain),
            10,
            7,
            15,
            10,
            7,
            10,
            7,
        ];
        // The columns that do not fit whole are left out.
        let mut room = Some(area.width + 1);
        let widths = widths.into_iter().take_while(|width| {
            room = room.and_then(|room| room.checked_sub(width + 1));
            room.is_some()
        });
        let headings = [
            "NAME", "RACK", "STATE", "IN-SYNC", "DISK", "USED", "PENDING", "REBUILT", "DAMAGED",
        ];
        let table = Table::new(
            servers
                .iter()
                .map(|&(summary, server)| row(summary, server)),
            widths,
        )
        .header(Row::new(headings).dark_gray())
        .row_highlight_style(Style::new().reversed())
        .block(panel(&format!("Servers, {}", ORDERS[self.order])));
        frame.render_stateful_widget(table, area, &mut self.table);
    }
}

fn row(summary: ServerSummary, server: &ServerView) -> Row<'_> {
    let reported = [
        format!("{}/{}", server.in_sync_groups, server.groups),
        bar(server.used_bytes, capacity(server)),
        Size(server.used_bytes).rounded(),
        server.pending_versions.to_string(),
        Size(server.rebuilt_bytes).rounded(),
        server.damaged.to_string(),
    ];
    let known = [
        Cell::new(&*server.name),
        Cell::new(&*server.domain),
        Cell::new(summary.word(server)),
    ];
    Row::new(
        known
            .into_iter()
            .chain(reported.into_iter().filter(|_| server.up).map(Cell::new)),
    )
}

fn capacity(server: &ServerView) -> u64 {
    server.used_bytes.saturating_add(server.free_bytes)
}

fn permille(part: u64, all: u64) -> usize {
    (u128::from(part.min(all)) * 1000 / u128::from(all.max(1))) as usize
}

fn bar(part: u64, all: u64) -> String {
    let permille = permille(part, all);
    format!(
        "{:·<10} {:>3}%",
        "■".repeat((permille + 50) / 100),
        permille / 10
    )
}
