//! `stonework scrub`: has every server read and check all its data, and reports the damage found.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;

use crate::admin::Admin;
use crate::output::say;
use crate::progress::follow;
use crate::status::abbreviate;

/// How long a server that is down is waited for, once the others are done. It may be restarting.
const DOWN_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Args)]
pub struct Arguments {
    /// Return at once; `stonework status` shows the progress
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    admin: Admin,
}

pub fn run(Arguments { no_wait, admin }: Arguments) -> Result<()> {
    let mut manager = admin.connect()?;
    let number = manager.start_scrub()?;
    if no_wait {
        return admin.print(&json!({ "number": number }), |_| {
            say!("every server has been told to scrub")
        });
    }
    let mut busy_at = Instant::now();
    let (scrub, unread) = follow(|progress| {
        let scrub = manager
            .status()?
            .scrub
            .filter(|scrub| scrub.number >= number)
            .context("the manager has forgotten the scrub")?;
        let message = format!(
            "{} of {} servers done, {} damaged",
            scrub.finished, scrub.servers, scrub.damaged
        );
        progress.show(scrub.progress_permille, &message);
        if scrub.finished as usize + scrub.down.len() < scrub.servers as usize {
            busy_at = Instant::now();
            return Ok(None);
        }

        let mut unread = manager.list_servers()?;
        unread.retain(|it| it.groups > 0 && scrub.down.contains(&it.name));
        let unread = Vec::from_iter(unread.into_iter().map(|it| it.name));
        Ok((unread.is_empty() || busy_at.elapsed() >= DOWN_PATIENCE).then_some((scrub, unread)))
    })?;
    admin.print(&scrub, |scrub| {
        match scrub.damaged {
            0 => say!("scrubbed {} servers, and found no damage", scrub.finished),
            damaged => say!(
                "scrubbed {} servers, and found {damaged} damaged fragments or records\n\
                 they are being rebuilt; `stonework status --wait-ok 600` waits for that",
                scrub.finished
            ),
        }
        if !scrub.down.is_empty() {
            say!(
                "these are down, and will scrub when they return: {}",
                scrub.down.join(", ")
            );
        }
    })?;
    ensure!(
        unread.is_empty(),
        "the data of {} has not been checked\nhint: `stonework status` says what is wrong; then scrub again",
        abbreviate(&unread, unread.len() as u64)
    );
    ensure!(
        scrub.finished > 0,
        "no server is up to scrub\nhint: `stonework server list` shows them"
    );
    Ok(())
}
