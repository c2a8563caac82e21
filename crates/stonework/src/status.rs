//! `stonework status`: the cluster's health, the reasons for it, and the suspects.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use stonework_control::units::parse_seconds;
use stonework_control::{Health, Size, Status, SuspectView};

use crate::admin::Admin;
use crate::output::{say, table};
use crate::progress::Progress;
use crate::throttle::Rate;

/// The limit on the lines of each list. `--json` prints more.
const MAX_LISTED: usize = 20;

#[derive(Args)]
pub struct Arguments {
    /// Have every server check what it lacks now, and fail unless the health is ok within this time
    #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
    wait_ok: Option<u64>,
    #[command(flatten)]
    admin: Admin,
}

pub fn run(Arguments { wait_ok, admin }: Arguments) -> Result<()> {
    let mut manager = admin.connect()?;
    let Some(seconds) = wait_ok else {
        return admin.print(&manager.status()?, show);
    };
    let mut progress = Progress::new();
    let status = manager.wait_ok(Duration::from_secs(seconds), move |status| {
        progress.show(
            status.progress_permille,
            status.reasons.first().map_or("", String::as_str),
        );
    })?;
    admin.print(&status, show)?;
    let reason = status.reasons.first().map_or("", String::as_str);
    ensure!(
        status.health == Health::Ok,
        "the cluster is still {} after {seconds} s: {reason}",
        status.health
    );
    Ok(())
}

fn show(status: &Status) {
    let Status { servers, space, .. } = status;
    say!("health:   {}", status.health);
    list(&status.reasons);
    let draining = if servers.draining > 0 {
        format!(", {} draining", servers.draining)
    } else {
        String::new()
    };
    say!("servers:  {} of {} up{draining}", servers.up, servers.total);
    say!("groups:   {} of {} ok", status.groups_ok, status.groups);
    say!("volumes:  {}{}", status.volumes, affected(status));
    let [used, free, provisioned] = [space.used_bytes, space.free_bytes, space.provisioned_bytes]
        .map(|bytes| Size(bytes).rounded());
    say!("space:    {used} used, {free} free, {provisioned} of volumes");
    if space.trashed_volumes > 0 {
        let stored = Size(space.trashed_bytes).rounded();
        say!("trash:    {}, with {stored}", space.trashed_volumes);
    }
    let releases = &status.releases;
    let others = match releases.nodes_on_other_releases {
        0 => String::new(),
        count => format!(", but another on {count} of the nodes"),
    };
    say!(
        "release:  {}{others}; format {}",
        releases.manager,
        releases.format
    );
    if status.health != Health::Ok {
        say!(
            "repair:   {}% done, throttle {}",
            status.progress_permille / 10,
            Rate(status.rebuild_bytes_per_second)
        );
        let moves = status.moves.iter().map(|moved| {
            format!(
                "group {}: from {} to {}, {}% done",
                moved.group,
                moved.from,
                moved.to,
                moved.progress_permille / 10
            )
        });
        list(&moves.collect::<Vec<_>>());
    }
    if let Some(scrub) = status
        .scrub
        .as_ref()
        .filter(|scrub| scrub.finished < scrub.servers)
    {
        say!(
            "scrub:    {}% done, {} of {} servers",
            scrub.progress_permille / 10,
            scrub.finished,
            scrub.servers
        );
    }
    if !status.notes.is_empty() {
        say!("notes:");
        list(&status.notes);
    }
    if !status.suspects.is_empty() {
        say!("\nThese accusations are unproven, and the manager takes no action on them.");
        table(
            [
                "SUSPECT",
                "WHAT IT DID",
                "EVIDENCE",
                "TIMES",
                "LAST",
                "ACCUSED BY",
            ],
            status.suspects.iter().take(MAX_LISTED).map(row),
        );
    }
}

fn list(lines: &[String]) {
    lines
        .iter()
        .take(MAX_LISTED)
        .for_each(|line| say!("          - {line}"));
    if lines.len() > MAX_LISTED {
        say!("          - and {} more", lines.len() - MAX_LISTED);
    }
}

fn affected(status: &Status) -> String {
    let all = status.volumes_affected_count;
    let unavailable = status.volumes_unavailable_count;
    if all == 0 {
        return String::new();
    }
    format!(
        ", {unavailable} unavailable, {} degraded: {}",
        all - unavailable,
        abbreviate(&status.volumes_affected, all)
    )
}

/// Lists the first few of `names`, and says how many of `count` that leaves out.
pub fn abbreviate(names: &[String], count: u64) -> String {
    let listed = &names[..names.len().min(5)];
    match count.saturating_sub(listed.len() as u64) {
        0 => listed.join(", "),
        more => format!("{} and {more} more", listed.join(", ")),
    }
}

fn row(suspect: &SuspectView) -> [String; 6] {
    [
        suspect.name.clone(),
        suspect.misbehaviour.clone(),
        suspect.weight.label().into(),
        suspect.count.to_string(),
        format!("{} s ago", suspect.seconds_ago),
        abbreviate(&suspect.accusers, suspect.accuser_count.into()),
    ]
}
