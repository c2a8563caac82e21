//! `stonework top`: a live view of the cluster in a terminal.

mod panel;
mod plots;
mod screen;
mod volumes;

use std::io::{self, IsTerminal};
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, KeyCode, KeyModifiers};
use stonework_control::{Error, ManagerClient, Overview};
use stonework_dev::{Signal, flag_on};

use self::screen::Screen;
use crate::admin::Admin;
use crate::output;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const KEY_POLL: Duration = Duration::from_millis(100);
const PAGE_ROWS: u16 = 20;

#[derive(Args)]
#[command(after_help = "With --json, the command prints once all that it would show.")]
pub struct Arguments {
    #[command(flatten)]
    admin: Admin,
}

pub fn run(Arguments { admin }: Arguments) -> Result<()> {
    let mut manager = admin.connect()?;
    let overview = manager.overview()?;
    if admin.json {
        return output::json(&overview);
    }
    ensure!(
        io::stdout().is_terminal(),
        "this needs a terminal\nhint: use `stonework status`, or --json"
    );
    let outcome = show(
        &mut ratatui::try_init()?,
        Screen::new(overview),
        &poll_manager(manager),
    );
    ratatui::restore();
    outcome
}

/// Polls the manager on a separate thread, so that the keyboard works while the manager is down.
fn poll_manager(mut manager: ManagerClient) -> Receiver<Result<Overview, Error>> {
    let (sender, responses) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        while sender.send(manager.overview()).is_ok() {
            std::thread::sleep(REFRESH_INTERVAL);
        }
    });
    responses
}

fn show(
    terminal: &mut DefaultTerminal,
    mut screen: Screen,
    responses: &Receiver<Result<Overview, Error>>,
) -> Result<()> {
    let interrupted = flag_on(&[Signal::INT, Signal::TERM, Signal::HUP])?;
    while !interrupted.load(Ordering::Relaxed) {
        responses
            .try_iter()
            .flatten()
            .for_each(|overview| screen.update(overview));
        terminal.draw(|frame| screen.draw(frame))?;
        let event = event::poll(KEY_POLL)?.then(event::read).transpose()?;
        let Some(key) = event.and_then(|event| event.as_key_press_event()) else {
            continue;
        };
        match key.code {
            KeyCode::Char('q') | KeyCode::Esc => break,
            KeyCode::Char('c') if key.modifiers.contains(KeyModifiers::CONTROL) => break,
            KeyCode::Char('s') => screen.next_order(),
            KeyCode::Char('j') | KeyCode::Down => screen.table.select_next(),
            KeyCode::Char('k') | KeyCode::Up => screen.table.select_previous(),
            KeyCode::Char(' ') | KeyCode::PageDown => screen.table.scroll_down_by(PAGE_ROWS),
            KeyCode::PageUp => screen.table.scroll_up_by(PAGE_ROWS),
            KeyCode::Home => screen.table.select_first(),
            KeyCode::End => screen.table.select_last(),
            _ => {}
        }
    }
    Ok(())
}
