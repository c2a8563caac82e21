//! The staleness check: a manager cannot tell its own state from an old copy of it, so at every
//! start it asks the servers.
//!
//! A manager that ran on an old copy would sign a second record under a number that it has used,
//! and could undo a fence. No server may know of all that the copy lacks, so every start is taken
//! for one on an old copy:
//!
//! 1. It begins a *term*, in which every counter has leapt, and signs nothing but the proof of that.
//! 2. A server keeps the proof on its disk, and so promises to take no record of an earlier term
//!    from anyone but the manager. Each of its reports shows the proof, and its newest records.
//! 3. Once m members of a group have promised, and the state has all their records, it has every
//!    record of that group that has taken effect or ever will. The group is *up to date*.
//!
//! The m must have promised *at one moment*, as for a [confirmation](crate::confirmation). Otherwise
//! servers that are faulty in turn could each hide the same record.
//!
//! If a record has a revision that the state has not reached, or has leapt over, a
//! [recovery](crate::recovery) begins.
//!
//! **Invariant.** The manager signs a new revision of a group's record only if that group is
//! known to be up to date.
//!
//! These are pure functions of the registry and of who has reported.

use stonework_control::message::{AdminRequest, NodeRequest, Request};
use stonework_control::{Purpose, Refusal, RefusalKind, Role};
use stonework_map::{Group, PublicKey, ServerId, VolumeId};

use crate::liveness::Liveness;
use crate::names::UNNAMED_VOLUME;
use crate::registry::{Intent, Registry, members};

/// A group's confirmation leaves a revocation with 2f+1 correct servers, which is more than this.
const MAX_UNHEARD_SERVERS: usize = 2;

/// A record has taken effect only once m+f members hold it. Of those, m-1 are correct members of
/// the epoch before, and any m members include one of them.
pub(crate) fn is_known_up_to_date(registry: &Registry, liveness: &Liveness, group: &Group) -> bool {
    has_quorum_in(registry, liveness, group, registry.meta.term)
}

/// Whether m members have shown what they hold, whatever they have promised.
fn is_heard(registry: &Registry, liveness: &Liveness, group: &Group) -> bool {
    has_quorum_in(registry, liveness, group, 0)
}

/// Whether some group lacks nothing but the promises that its members are about to make.
pub(crate) fn awaits_promises(registry: &Registry, liveness: &Liveness) -> bool {
    registry.all_groups().any(|group| {
        is_heard(registry, liveness, group) && !is_known_up_to_date(registry, liveness, group)
    })
}

fn has_quorum_in(registry: &Registry, liveness: &Liveness, group: &Group, term: u64) -> bool {
    let promisers = promisers(registry, liveness, group, term);
    count_at_one_moment(liveness, promisers, term) >= group.code.decision_quorum()
}

/// The most of these promisers that have reported both before and after one moment. It never falls
/// while the term lasts. A cluster's first term, which is 0, has no past for anyone to hide.
fn count_at_one_moment(
    liveness: &Liveness,
    promisers: impl Iterator<Item = ServerId>,
    term: u64,
) -> usize {
    if term == 0 {
        return promisers.count();
    }
    let spans: Vec<_> = promisers
        .filter_map(|it| liveness[it].promise_span())
        .collect();
    let count_at = |moment| spans.iter().filter(|it| it.contains(moment)).count();
    (spans.iter().map(|it| count_at(it.start())).max()).unwrap_or(0)
}

/// Whether the state has each change that the group has [confirmed](crate::confirmation), by the
/// word of members that have promised `term`.
///
/// A recovery may have found a new member in the place of one that confirmed such a change. So while
/// any member has yet to show its records, those whose moves have not ended do not count.
pub(crate) fn knows_confirmed(
    registry: &Registry,
    liveness: &Liveness,
    group: &Group,
    term: u64,
) -> bool {
    let is_any_unheard = members(group).any(|it| registry.unheard.contains_key(&it));
    let is_new = |server| group.new_members().any(|it| it.endpoint.server == server);
    let counted =
        promisers(registry, liveness, group, term).filter(|&it| !(is_any_unheard && is_new(it)));
    count_at_one_moment(liveness, counted, term) >= group.code.decision_quorum()
}

fn promisers(
    registry: &Registry,
    liveness: &Liveness,
    group: &Group,
    term: u64,
) -> impl Iterator<Item = ServerId> {
    members(group).filter(move |&server| {
        liveness[server].has_promised(term) && !registry.unheard.contains_key(&server)
    })
}

/// Whether the check is under way and has now passed.
///
/// After the grace period, a few groups that are down do not prolong it. Nothing is signed for
/// those until they are back.
pub(crate) fn has_just_passed(registry: &Registry, liveness: &Liveness) -> bool {
    if !is_under_way(registry) {
        return false;
    }
    let (up_to_date, all) = (count_up_to_date(registry, liveness), registry.groups.len());
    up_to_date == all || !liveness.is_in_grace_period() && 2 * up_to_date > all
}

fn count_up_to_date(registry: &Registry, liveness: &Liveness) -> usize {
    registry
        .all_groups()
        .filter(|group| is_known_up_to_date(registry, liveness, group))
        .count()
}

/// Whether the manager has heard of every confirmed revocation: it has heard most groups, or most
/// servers if the state has no groups.
///
/// Most servers need not include one that shows a revocation, since a liar may have confirmed it, or
/// a group that the state lacks. So only an admin that `is_vouched_for` may go on without many servers.
fn knows_revocations(registry: &Registry, liveness: &Liveness, is_vouched_for: bool) -> bool {
    if registry.groups.is_empty() {
        let (heard, unheard) = heard_and_unheard(registry, liveness);
        // Only the first start of a cluster is known to have no past in which servers have joined.
        let is_new = registry.meta.term == 0;
        let may_go_on = is_vouched_for || unheard.len() <= MAX_UNHEARD_SERVERS;
        return is_new && unheard.is_empty() || heard.len() > unheard.len() && may_go_on;
    }
    let heard = registry
        .all_groups()
        .filter(|it| knows_confirmed(registry, liveness, it, 0));
    2 * heard.count() > registry.groups.len()
        && count_absent_since_first_groups(registry, liveness) <= MAX_UNHEARD_SERVERS
}

/// Divides the servers that have ever reported.
fn heard_and_unheard(registry: &Registry, liveness: &Liveness) -> (Vec<ServerId>, Vec<ServerId>) {
    (registry.servers.iter())
        .filter_map(|(&id, entry)| entry.address.is_some().then_some(id))
        .partition(|id| liveness[*id].has_reported() && !registry.unheard.contains_key(id))
}

/// Counts the servers that have been away since the first groups were made, so that no group speaks for
/// them. A later recovery puts every absent server in the same table, and then nothing tells them apart.
fn count_absent_since_first_groups(registry: &Registry, liveness: &Liveness) -> usize {
    let first_volume = registry.volumes.keys().next();
    if registry.meta.is_recovering || first_volume.is_none_or(|it| it.0 < registry.meta.resumed_at)
    {
        return 0;
    }
    // A liar can enter that table at will, but one that a group has named has not been away all along.
    let is_absent = |&&id: &&ServerId| {
        let entry = &registry.servers[&id];
        entry.address.is_some() && entry.groups_ever.is_empty() && !liveness[id].has_reported()
    };
    registry.unheard.keys().filter(is_absent).count()
}

/// To be called when the first groups have been made. If a vouched admin has made them without many
/// of the servers, the state must remember those, or the groups would end the doubt about other admins.
pub(crate) fn note_first_groups(registry: &mut Registry, liveness: &Liveness) {
    let (_, unheard) = heard_and_unheard(registry, liveness);
    if unheard.len() > MAX_UNHEARD_SERVERS {
        unheard.into_iter().for_each(|it| registry.note_unheard(it));
    }
}

/// Refuses a request that rests on an admin's word, if absent servers may know that the admin is
/// revoked. Only the manager's own key can make an exception, which is `vouched`.
pub(crate) fn check_admin(
    registry: &Registry,
    liveness: &Liveness,
    vouched: Option<PublicKey>,
    caller: &PublicKey,
    request: &Request,
) -> Result<(), Refusal> {
    // Unless it was forced on, a manager with groups signs only when it has heard most.
    let was_forced = vouched.is_some() || !registry.unheard.is_empty();
    if !was_forced && registry.may_sign() && !registry.groups.is_empty() {
        return Ok(());
    }
    let admin = match request {
        // This has the same check, for all servers.
        Request::Admin(AdminRequest::Resume { force: false })
        | Request::Once(_, AdminRequest::Resume { force: false }) => None,
        // A manager that was forced on serves the nodes, and so knows their secret addresses.
        Request::Admin(request) | Request::Once(_, request) => {
            let has_effect = request.is_change() || matches!(request, AdminRequest::StartScrub);
            (has_effect || vouched.is_some()).then_some(*caller)
        }
        Request::Join { name, secret } => (registry.tokens.get(name))
            .filter(|token| token.hash == secret.hash())
            .map(|token| token.issuer),
        _ => None,
    };
    if let Some(admin) = admin.filter(|&it| Some(it) != vouched && registry.is_admin(&it)) {
        check_needs_no_group(registry, &admin)?;
    }
    let is_excepted = admin == vouched && !makes_first_groups(registry, request);
    let is_in_doubt = admin.is_some_and(|it| registry.is_admin(&it)) && !is_excepted;
    if !is_in_doubt || knows_revocations(registry, liveness, admin == vouched) {
        return Ok(());
    }
    let message = "too few servers have reported for the manager to know which admins are revoked";
    let hint = if admin == vouched {
        "start the servers; if they are gone for good, run `stonework server remove --force` for each"
    } else {
        "start the servers; if they are gone for good, or none has joined yet, run `stonework manager resume --force \
         --manager-key FILE`"
    };
    Err(Refusal::new(RefusalKind::Unavailable, message).hint(hint))
}

/// A state without groups may be a copy from before the servers that know of a revocation joined, so no
/// count of servers makes its admins safe. Those in the manager's file are served all the same, or no new
/// cluster could go on after a restart. A revoked one can be taken out of that file, unlike out of a copy.
fn check_needs_no_group(registry: &Registry, admin: &PublicKey) -> Result<(), Refusal> {
    let has_past = registry.meta.term > 0;
    if !has_past || !registry.groups.is_empty() || registry.is_listed_as_admin(admin) {
        return Ok(());
    }
    let message = "the manager has restarted before the cluster's first volume, so it cannot know \
                   whether an admin that has joined with a token is revoked";
    Err(Refusal::new(RefusalKind::Unavailable, message).hint(
        "until that volume exists, use an admin from `admins` in the manager's file, or run \
         `stonework manager resume --force --manager-key FILE`",
    ))
}

/// From then on [`knows_revocations`] would count those groups, and no longer the absent servers.
fn makes_first_groups(registry: &Registry, request: &Request) -> bool {
    use AdminRequest::{CreateVolume, PlaceVolume};
    let (Request::Admin(request) | Request::Once(_, request)) = request else {
        return false;
    };
    registry.groups.is_empty() && matches!(request, CreateVolume(_) | PlaceVolume(..))
}

/// The servers may know that the caller's key is revoked, and an admin that it made now would
/// outlast that news. So not even `resume --force` lets anyone make an admin without them.
fn check_may_make_admin(registry: &Registry, liveness: &Liveness) -> Result<(), Refusal> {
    let is_known = |group: &&Group| knows_confirmed(registry, liveness, group, registry.meta.term);
    let all = registry.groups.len();
    if all == 0 || 2 * registry.all_groups().filter(is_known).count() > all {
        return Ok(());
    }
    Err(not_known_up_to_date("most groups")
        .hint("bring them back first, or add the key to `admins` in the manager's file"))
}

/// A new volume may get new groups, whose members may never have heard of a revocation. Those groups
/// would count in [`knows_revocations`] all the same. So after `resume --force` one of the old groups
/// must be heard first, which has every confirmed revocation, unless the absent servers are given up.
fn check_may_make_groups(registry: &Registry, liveness: &Liveness) -> Result<(), Refusal> {
    let may_return = |&server: &ServerId| {
        registry.servers[&server].intent != Intent::Abandon
            && registry.shards_of(server).next().is_some()
    };
    let is_known = |group| knows_confirmed(registry, liveness, group, 0);
    if !registry.unheard.keys().any(may_return) || registry.all_groups().any(is_known) {
        return Ok(());
    }
    Err(not_known_up_to_date("any group").hint(
        "bring them back first; if they are gone for good, run `stonework server remove --force` \
         for each",
    ))
}

/// Absent servers may have a volume with the same name, which a later start on another copy would take
/// the name for. So even an admin that is vouched for gives no name until the manager has heard most
/// groups, not counting those whose absent members are given up.
///
/// To count servers instead would stop a cluster in which no group has more than f faulty members.
fn check_may_give_name(registry: &Registry, liveness: &Liveness) -> Result<(), Refusal> {
    let may_return = |server| {
        registry.unheard.contains_key(&server)
            && registry.servers[&server].intent != Intent::Abandon
    };
    let (heard, unheard): (Vec<_>, Vec<_>) =
        (registry.all_groups()).partition(|group| is_heard(registry, liveness, group));
    let awaited = (unheard.into_iter()).filter(|group| members(group).any(may_return));
    if awaited.count() < heard.len().max(1) {
        return Ok(());
    }
    Err(not_known_up_to_date("most groups").hint(
        "they may have a volume of that name, so bring them back first; if they are gone for good, \
         run `stonework server remove --force` for each",
    ))
}

fn makes_admin(registry: &Registry, request: &AdminRequest) -> bool {
    let role = match request {
        AdminRequest::AddNode { role, .. } => Some(*role),
        AdminRequest::Invite(invitation) => match invitation.purpose {
            Purpose::Node(role) => Some(role),
            Purpose::NewKey => registry.nodes.get(&invitation.name).map(|node| node.role),
            Purpose::Server(_) => None,
        },
        _ => None,
    };
    role == Some(Role::Admin)
}

pub(crate) fn is_under_way(registry: &Registry) -> bool {
    !registry.is_confirmed() && !registry.meta.is_recovering
}

/// A volume none of whose groups is known to be up to date may have a newer record, which the next
/// revision must not undo.
pub(crate) fn check_volume(
    registry: &Registry,
    liveness: &Liveness,
    id: VolumeId,
) -> Result<(), Refusal> {
    let is_known = |&group| {
        knows_confirmed(
            registry,
            liveness,
            registry.group(group),
            registry.meta.term,
        )
    };
    if registry.volume(id).groups.iter().any(is_known) {
        return Ok(());
    }
    Err(not_known_up_to_date(&format!(
        "the groups of volume {}",
        registry.volumes[&id].name
    )))
}

/// The same for all the volumes that are attached to a node.
pub(crate) fn check_node(
    registry: &Registry,
    liveness: &Liveness,
    node: &str,
) -> Result<(), Refusal> {
    let mut attachments = registry.attachments_of(node).into_iter().flatten();
    attachments.try_for_each(|id| check_volume(registry, liveness, registry.attachments[id].volume))
}

/// Refuses unless every group that names the server is known to be up to date.
pub(crate) fn check_server(
    registry: &Registry,
    liveness: &Liveness,
    server: ServerId,
) -> Result<(), Refusal> {
    let unknown = registry
        .groups_of(server)
        .find(|group| !is_known_up_to_date(registry, liveness, group));
    unknown.map_or(Ok(()), |group| {
        Err(not_known_up_to_date(&format!("group {}", group.id)))
    })
}

/// Applies [`check_volume`] to the volume that the request would revise, if there is one, and
/// [`check_may_make_admin`], [`check_may_make_groups`] or [`check_may_give_name`] if the request could
/// do that.
pub(crate) fn check_request(
    registry: &Registry,
    liveness: &Liveness,
    request: &Request,
) -> Result<(), Refusal> {
    use AdminRequest::*;
    let name = match request {
        Request::Node(NodeRequest::Open { volume, .. }) => volume,
        Request::Admin(request) | Request::Once(_, request) => match request {
            Rename { old, .. } if old.starts_with(UNNAMED_VOLUME) => {
                check_may_give_name(registry, liveness)?;
                old
            }
            ResizeVolume { name, .. } | LimitVolume { name, .. } | Rename { old: name, .. } => name,
            Attach { volume, .. } | AttachStandby { volume, .. } | Detach { volume, .. } => volume,
            CreateVolume(_) | PlaceVolume(..) => {
                check_may_make_groups(registry, liveness)?;
                return check_may_give_name(registry, liveness);
            }
            _ if makes_admin(registry, request) => return check_may_make_admin(registry, liveness),
            _ => return Ok(()),
        },
        _ => return Ok(()),
    };
    registry
        .volume_names()
        .get(name)
        .map_or(Ok(()), |&id| check_volume(registry, liveness, id))
}

/// Whether the request should be held until the check has passed or the grace period is over.
///
/// Even a request that needs no server waits for the servers, since they may know that its key is
/// revoked.
pub(crate) fn must_wait(registry: &Registry, liveness: &Liveness, request: &Request) -> bool {
    let needs_servers = match request {
        Request::Admin(AdminRequest::Resume { force })
        | Request::Once(_, AdminRequest::Resume { force }) => *force && !registry.may_sign(),
        _ => needs_newest_state(request) && is_under_way(registry),
    };
    needs_servers && liveness.is_in_grace_period()
}

/// Whether the request must be refused unless the manager may sign.
pub(crate) fn needs_signing_rights(registry: &Registry, request: &Request) -> bool {
    needs_newest_state(request) && (registry.meta.is_recovering || !only_guides_planning(request))
}

/// Whether the response to a request could be wrong, or do harm, if the state were out of date.
pub(crate) fn needs_newest_state(request: &Request) -> bool {
    use AdminRequest::*;
    match request {
        Request::Heartbeat(_)
        | Request::Vouch(_)
        | Request::Node(
            NodeRequest::Accuse(_) | NodeRequest::Traffic(_) | NodeRequest::ProveAttachment(_),
        ) => false,
        // Only a volume's name is in a record.
        Request::Admin(Rename { old, .. }) | Request::Once(_, Rename { old, .. }) => {
            old.starts_with(UNNAMED_VOLUME)
        }
        Request::Admin(request) | Request::Once(_, request) => !matches!(
            request,
            ListVolumes { .. }
                | ShowVolume { .. }
                | ListServers
                | ListNodes { .. }
                | Status { .. }
                | Overview
                | CanStop { .. }
                | StartSyncCheck
                | CountChanges
                | CheckDeletion(_)
                | CheckRevocation(_)
                | CheckChange(_)
                | Resume { .. }
        ),
        _ => true,
    }
}

/// These requests sign nothing, and an admin may need them just when most servers are down.
fn only_guides_planning(request: &Request) -> bool {
    use AdminRequest::*;
    let (Request::Admin(request) | Request::Once(_, request)) = request else {
        return false;
    };
    matches!(
        request,
        AddServer { .. }
            | DrainServer { .. }
            | RemoveServer { .. }
            | AddNode { .. }
            | StartScrub
            | SetRebuildRate { .. }
    )
}

fn not_known_up_to_date(groups: &str) -> Refusal {
    let message = format!("too few members of {groups} have reported since the manager started");
    Refusal::new(RefusalKind::Unavailable, message).hint("bring them back first")
}
