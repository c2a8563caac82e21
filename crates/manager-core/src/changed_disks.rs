//! Which servers may go on with another disk than the one that they had.
//!
//! **Problem.** A server that starts on a blank or an old disk may only have missed a mount. When its true disk is put
//! back, it loses all that it has acknowledged meanwhile. A group survives that of f members, and of no more. Nothing
//! shows whether a former disk will come back, however long it has been away.
//!
//! **Rule.** A server that is admitted with a *changed* disk is marked, and a group has at most f marked members. A
//! further changed disk is *kept out*: its reports are refused, so it signs nothing, and its server counts as down. The
//! manager's standing of that server stays as it was, so new seats are for the former disk, and that disk is admitted
//! whenever it returns. Only an admin can accept the changed one instead.
//!
//! The mark stays through any further change of disk, even back to the true one, since a write may still count on the
//! other's receipt. It ends once the disk has caught up, and all other members of its groups are admitted. That disk is
//! then the server's true one, and the former is an old disk like any other. So disks are replaced one after the other
//! with no admin's word.

use std::collections::BTreeSet;

use stonework_control::{Refusal, RefusalKind};
use stonework_map::{Group, MemberReport, ServerId};
use stonework_mutant::mutant;

use crate::audit::audit;
use crate::liveness::Liveness;
use crate::names;
use crate::promises::Promises;
use crate::registry::{Registry, members};
use crate::requests::servers::find_all;

/// Whether a server starts during a recovery with a record that is too old for it to have voted on the last commit.
pub(crate) fn is_behind(
    registry: &Registry,
    server: ServerId,
    report: &MemberReport,
    listing: &crate::listing::Listing,
) -> bool {
    let lacks_commit = |id| {
        let own = listing.volumes.get(&id).map(|it| it.revision);
        own.is_some_and(|it| it + 1 < registry.volume(id).view.stamped_since.0)
    };
    !registry.is_current()
        && !report.is_admitted
        && registry.servers[&server].standing.is_new_run(report)
        && registry.volumes_on(server).into_iter().any(lacks_commit)
}

/// Refuses the report if its disk is to be kept out.
pub(crate) fn check(
    registry: &Registry,
    liveness: &mut Liveness,
    server: ServerId,
    (report, is_behind): (&MemberReport, bool),
) -> Result<(), Refusal> {
    mutant!(admits_old_disks => if report.position > 0 { return Ok(()); });
    let entry = &registry.servers[&server];
    // A lost manager may have admitted this run, which nobody can take back.
    if report.is_admitted
        || !is_behind && !entry.has_changed_disk && !entry.standing.is_other_disk(report)
        || liveness[server].has_accepted_disk(report)
        || has_room(registry, liveness, server)
    {
        return Ok(());
    }

    if liveness.keep_out(server, report) {
        tracing::warn!(server = entry.name, "a server's changed disk is kept out");
    }
    let message = "this is not the disk that the server last ran on, and too many others have changed or are missing";
    Err(Refusal::new(RefusalKind::Unavailable, message).hint(advice(&entry.name)))
}

/// What an admin can do about a disk that is kept out.
pub(crate) fn advice(name: &str) -> String {
    format!(
        "put its former disk back, which is the one that it last served with; if that is lost for good, or is this \
         one, run `stonework server accept-disk {name}`"
    )
}

/// Whether fewer than f other members of each of the server's groups may be signing with changed disks.
fn has_room(registry: &Registry, liveness: &Liveness, server: ServerId) -> bool {
    let own = &registry.servers[&server];
    // A marked server has its place already, unless the mark is from an outdated state.
    let has_place = own.has_changed_disk && registry.is_current();
    let is_rival = |&id: &ServerId| {
        let (entry, heard) = (&registry.servers[&id], &liveness[id]);
        // Any start may be on a state that lacks the marks of these.
        let is_doubtful = heard.has_kept_out_disk()
            || !heard.has_reported() && entry.address.is_some() && !mutant!(ignores_unheard_disks);
        id != server && (entry.has_changed_disk || is_doubtful && !has_place && !entry.is_given_up)
    };
    let faults = |group: &Group| group.code.faults() + usize::from(mutant!(more_changed_disks));
    if registry.is_current() {
        let mut groups = registry.shards_of(server);
        return groups.all(|it| members(it).filter(is_rival).count() < faults(it));
    }

    // A recovery may yet find a group with any servers of other domains.
    let rivals = liveness.servers().filter(is_rival);
    let mut domains = BTreeSet::from_iter(rivals.map(|it| &registry.servers[&it].domain));
    domains.remove(&own.domain);
    domains.len() < registry.all_groups().map(faults).min().unwrap_or(1)
}

/// The server's report has been taken, and was of another disk than the last if `has_changed`.
pub(crate) fn note_report(
    registry: &mut Registry,
    liveness: &mut Liveness,
    server: ServerId,
    (report, has_changed): (&MemberReport, bool),
) {
    let is_accepted = liveness[server].has_accepted_disk(report);
    liveness.let_in(server, has_changed);
    if has_changed || is_accepted {
        mutant!(return_ends_mark => let is_accepted = is_accepted || registry.servers[&server].has_changed_disk);
        registry.set_changed_disk(server, !is_accepted);
    }
}

/// Ends the marks of the servers whose disks have become their true ones.
pub(crate) fn review(registry: &mut Registry, liveness: &Liveness) {
    let is_settled = |&server: &ServerId| {
        let changed_at = liveness[server].disk_changed_at;
        // A member that has gone down with this one may still seem up.
        let is_there = |it: ServerId| {
            liveness[it].is_admitted()
                && changed_at.is_none_or(|at| it == server || liveness[it].has_spoken_since(at))
        };
        registry.servers[&server].has_changed_disk
            && registry.is_current()
            && registry.shards_of(server).all(|group| {
                liveness.has_been_rebuilt(registry, server, group)
                    && (members(group).all(is_there) || mutant!(rebuilding_ends_mark))
            })
    };
    for server in Vec::from_iter(liveness.servers().filter(is_settled)) {
        registry.set_changed_disk(server, false);
    }
}

/// Whether giving the server a shard could bring two marked servers into one group.
pub(crate) fn bars_new_shards(registry: &Registry, server: ServerId) -> bool {
    let own = &registry.servers[&server];
    own.has_changed_disk
        && !mutant!(moves_to_changed_disks)
        && (registry.servers.iter()).any(|(_, it)| it.has_changed_disk && it.domain != own.domain)
}

/// Takes an admin's word that the former disks of these servers will not come back. It covers only their present runs,
/// and is not stored.
pub(crate) fn accept(
    registry: &mut Registry,
    (liveness, promises): (&mut Liveness, &Promises),
    names: &[String],
) -> Result<(), Refusal> {
    let servers = find_all(registry, names)?;
    let is_absent = |it: &&ServerId| !liveness.is_kept_out(**it) && !liveness[**it].is_up();
    let absent = servers.iter().filter(is_absent);
    let absent = names::list(absent.map(|it| registry.servers[it].name.as_str()));
    if !absent.is_empty() {
        let message = format!("the manager sees no disk of {absent}");
        return Err(Refusal::new(RefusalKind::Invalid, message)
            .hint("start each server on its new disk, and wait until `stonework status` says that it is kept out"));
    }
    for &server in servers.iter().filter(|&&it| liveness.is_kept_out_blank(it)) {
        promises.check_term_is_known(registry, liveness, server)?;
    }

    for server in servers {
        audit!(
            WARN,
            server = registry.server_name(server),
            "accepted a server's changed disk"
        );
        match liveness[server].is_up() {
            true => registry.set_changed_disk(server, false),
            false => liveness.accept_disk(server),
        }
    }
    Ok(())
}
