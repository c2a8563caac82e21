//! What the bearer of an API token may ask, and what it may be told. Nothing else judges that.
//!
//! **Problem.** The handlers of requests were written for an admin. They act on any volume, and their
//! replies and refusals may name any volume or server.
//!
//! **Rule.** A limited token's request reaches a handler only if [`Rights::permit`] lists its kind, and
//! the response leaves only as far as [`Rights::screen`] lists it. So a request or a reply that is added
//! later is closed to such tokens.
//!
//! **Invariant.** Whether a name is a tenant's own follows from the name alone. So no response to a
//! tenant depends on whether another's volume exists, unless an admin has published a snapshot of that.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use stonework_control::message::{AdminRequest, Reply, Request, Response, Stamp};
use stonework_control::{
    Allowance, BackupRequest, BackupView, BearerRequest, Cause, NodeView, Placement, Refusal,
    RefusalKind, Role, Scope, Selection, Size, SnapshotName, TENANT_SEPARATOR, TenancyRequest,
    TrashRequest, VolumeView, is_backup_snapshot_name, is_temporary_snapshot_name,
    is_unfinished_import, tenant_of,
};
use stonework_map::{Limits, VolumeId};
use stonework_mutant::mutant;

use crate::long_polls::Link;
use crate::names;
use crate::registry::{Registry, Target, VolumeEntry};
use crate::requests::{attachments, idempotency, tenancy, trash};

const MINUTE: Duration = Duration::from_secs(60);

/// See [`note_refusal`]. The marks are part of the database's format.
const DONE_ALREADY_MARK: u128 = 1;
const FINAL_REFUSAL_MARKS: [(RefusalKind, u128); 6] = [
    (RefusalKind::NotFound, 2),
    (RefusalKind::NotAttached, 3),
    (RefusalKind::Exists, 4),
    (RefusalKind::InUse, 5),
    (RefusalKind::NoPlacement, 6),
    (RefusalKind::OverQuota, 7),
];

#[derive(Default)]
pub(crate) struct Rights {
    /// The scopes of the permitted requests that have had no response yet.
    open: HashMap<Link, Scope>,
    /// When each scope's changes so far would be over, had they come at its allowed rate.
    paid_at: HashMap<String, Instant>,
}

impl Rights {
    /// Returns the token's name, and the request to handle as if it were an admin's.
    pub(crate) fn permit(
        &mut self,
        registry: &mut Registry,
        link: Link,
        bearer: &BearerRequest,
        (now, wall_clock): (Instant, Duration),
    ) -> Result<(String, Request), Refusal> {
        // A request that was held is judged anew, but has been paid for.
        let was_held = self.open.remove(&link).is_some();
        let key = idempotency_key(bearer);
        // The sender asks whether the end is confirmed. It may be that of this very token.
        if bearer.request.ends_a_right() && registry.has_applied(key) {
            let check = Request::Admin(AdminRequest::CheckChange(key));
            return Ok((String::new(), check));
        }

        let hash = bearer.secret.hash();
        let token = (registry.api_tokens.get(&hash))
            .filter(|token| registry.is_valid(token, wall_clock.as_secs()))
            .map(|token| token.view.clone())
            .ok_or_else(unknown_token)?;
        assert!(registry.is_current(), "a recovery voids every token");

        let mut request = bearer.request.clone();
        check_not_refused(registry, key, &request)?;
        let is_repeated = request.is_change() && registry.has_applied(key);
        let is_new_change = request.is_change() && !is_repeated;
        if is_new_change && registry.has_applied_like(key) {
            let message = "this token has used the idempotency key for another request";
            return Err(Refusal::new(RefusalKind::KeyReused, message)
                .hint("give each request a key of its own, such as a UUID"));
        }

        let verdict = match &token.scope {
            _ if request == TenancyRequest::ShowToken { hash }.into() => Ok(()),
            Scope::Admin => permit_admin(&request),
            Scope::Host { host } => permit_host(registry, host, is_repeated, &mut request),
            Scope::Tenant { tenant } => TenantRights {
                registry,
                tenant,
                allowance: registry.allowance(tenant)?,
                is_repeated,
            }
            .permit(&mut request),
        };
        let earlier_refusal = bearer.earlier_refusal.clone().filter(|_| is_new_change);
        let verdict = earlier_refusal.map_or(verdict, Err);
        match (&verdict, &token.scope) {
            (Ok(()), Scope::Tenant { .. }) if is_new_change && !was_held => {
                self.charge_change(registry, &token.scope, now)?
            }
            (Err(refusal), scope) if is_new_change && mark_of(refusal).is_some() => {
                self.charge_change(registry, scope, now)?;
                note_refusal(registry, key, &bearer.request, refusal);
            }
            _ => {}
        }
        verdict?;

        self.open.insert(link, token.scope);
        let seen_changes = registry.count_applied();
        let request = match request.is_change() {
            true => Request::Once(Stamp { key, seen_changes }, request),
            false => Request::Admin(request),
        };
        Ok((token.name, request))
    }

    /// Each change costs a line of the audit log and a place among the idempotency keys, and a deleted
    /// volume keeps its row. So a tenant has a rate, and may run a minute ahead of it. A host has the
    /// default rate for its refused changes, which nothing else bounds.
    fn charge_change(
        &mut self,
        registry: &Registry,
        scope: &Scope,
        now: Instant,
    ) -> Result<(), Refusal> {
        let rate = match scope {
            Scope::Tenant { tenant } => registry.allowance(tenant)?.changes_per_minute,
            _ => Allowance::new(0).changes_per_minute,
        };
        let paid_at = self.paid_at.entry(scope.to_string()).or_insert(now);
        let price = MINUTE.checked_div(rate.try_into().unwrap_or(u32::MAX));
        let next = price.map(|it| now.max(*paid_at) + it);
        *paid_at = next.filter(|&it| it <= now + MINUTE).ok_or_else(|| {
            let message = format!("{scope} may make {rate} changes in a minute");
            Refusal::new(RefusalKind::TooFast, message).hint("repeat the request in a moment")
        })?;
        Ok(())
    }

    /// Takes out of a response all that its receiver may not know.
    pub(crate) fn screen(&mut self, link: Link, response: Response) -> Response {
        match (self.open.remove(&link), response) {
            (None | Some(Scope::Admin), response) => response,
            (Some(scope), Ok(reply)) => screen_reply(&scope, reply),
            (Some(_), Err(refusal)) => Err(screen_refusal(refusal)),
        }
    }

    pub(crate) fn forget(&mut self, link: Link) {
        self.open.remove(&link);
    }
}

/// The upper half stands for the caller's key, and the lower for the request too. Both depend on the
/// token, so no caller can meet another's keys, or those from before a restore.
fn idempotency_key(bearer: &BearerRequest) -> u128 {
    let half = |request: Option<&AdminRequest>| {
        let bytes = bearer.secret.derive(&(&bearer.idempotency_key, request));
        u128::from(u64::from_le_bytes(bytes.as_chunks().0[0]))
    };
    // A request that names no code may be the repeat of one to a release whose default was fixed.
    let mut request = bearer.request.clone();
    if let AdminRequest::PlaceVolume(_, placement) = &mut request {
        placement.code = Default::default();
    }
    half(None) << 64 | half(Some(&request))
}

/// A caller takes a final refusal, or "done already", for the end of its request, and may go on to use the
/// name for another volume. A late copy of the request must not act on that one, so such an answer spends
/// the idempotency key too. The key is stored with a *mark* in its low bits, which says what the answer was.
pub(crate) fn note_refusal(
    registry: &mut Registry,
    key: u128,
    request: &AdminRequest,
    refusal: &Refusal,
) {
    if let Some(mark) = mark_of(refusal).filter(|_| !registry.has_applied(key)) {
        let ids = idempotency::ids(registry, request).into_iter();
        registry.note_applied(
            registry.count_applied(),
            key ^ mark,
            ids.map(Target::Id).collect(),
        );
    }
}

fn mark_of(refusal: &Refusal) -> Option<u128> {
    if refusal.is_done_already {
        return Some(DONE_ALREADY_MARK);
    }
    mutant!(refusals_spend_no_key => return None);
    (FINAL_REFUSAL_MARKS.iter()).find_map(|&(kind, mark)| (kind == refusal.kind).then_some(mark))
}

fn check_not_refused(
    registry: &Registry,
    key: u128,
    request: &AdminRequest,
) -> Result<(), Refusal> {
    if registry.has_applied(key ^ DONE_ALREADY_MARK) {
        let found = registry.applied_to(key ^ DONE_ALREADY_MARK);
        idempotency::check_same_ids(registry, &found, request)?;
        let message = "an earlier copy of this request has found its work done";
        return Err(Refusal::new(RefusalKind::Exists, message).done_already());
    }
    match FINAL_REFUSAL_MARKS
        .iter()
        .find(|(_, mark)| registry.has_applied(key ^ mark))
    {
        Some(&(kind, _)) => Err(
            Refusal::new(kind, "an earlier copy of this request was refused")
                .hint("to try again, send it with a new idempotency key"),
        ),
        None => Ok(()),
    }
}

/// A stolen token must not be able to outlive its revocation as another admin.
fn permit_admin(request: &AdminRequest) -> Result<(), Refusal> {
    match request {
        AdminRequest::Invite(_)
        | AdminRequest::AddNode { .. }
        | AdminRequest::Tenancy(TenancyRequest::CreateToken {
            scope: Scope::Admin,
            ..
        }) => Err(forbidden("only an admin's key can make another admin")),
        _ => Ok(()),
    }
}

/// A host that could attach volumes to itself could read them all.
fn permit_host(
    registry: &Registry,
    host: &str,
    is_repeated: bool,
    request: &mut AdminRequest,
) -> Result<(), Refusal> {
    use AdminRequest::*;
    let check_attached = |name: &str| attachments::find(registry, host, name).map(drop);
    match request {
        ShowVolume { name } => check_attached(name),
        Detach { volume, node } if node.as_deref() == Some(host) => match is_repeated {
            true => Ok(()),
            false => check_attached(volume),
        },
        SelectVolumes {
            selection: Selection { host: wanted, .. },
            after: _,
            limit: _,
        }
        | SelectHealth(Selection { host: wanted, .. }) => narrow(wanted, host),
        ShowNode { name } if name == host => Ok(()),
        _ => Err(forbidden(format!(
            "this token can only see and end the attachments of {host}"
        ))),
    }
}

/// Refuses a snapshot that a back-up, an export or an import takes for itself. A back-up's counts against no quota,
/// and its loss makes the next one full.
fn check_chosen(snapshot: &str) -> Result<(), Refusal> {
    let kinds = [
        is_backup_snapshot_name,
        is_temporary_snapshot_name,
        is_unfinished_import,
    ];
    if kinds.iter().any(|is| is(snapshot)) {
        let message = format!("a snapshot with a name like {snapshot} is Stonework's own");
        return Err(forbidden(message).hint("take a snapshot with another name, and use that"));
    }
    Ok(())
}

fn snapshot_of(subject: &str) -> &str {
    subject.split_once('@').map_or("", |it| it.1)
}

struct TenantRights<'a> {
    registry: &'a Registry,
    tenant: &'a str,
    allowance: &'a Allowance,
    /// The request has been applied before, and was charged then.
    is_repeated: bool,
}

impl TenantRights<'_> {
    /// The patterns name every field, so that a new field does not compile until it is judged here.
    fn permit(&self, request: &mut AdminRequest) -> Result<(), Refusal> {
        use AdminRequest::*;
        let (registry, tenant) = (self.registry, self.tenant);
        // A lost manager may have given such a volume to another tenant.
        if registry.doubts_names_of(tenant) && !mutant!(tenant_trusts_names) {
            let message = "since a restore, an admin has yet to confirm the tenant's volumes";
            return Err(Refusal::new(RefusalKind::Unavailable, message));
        }

        match request {
            ShowVolume { name }
            | DeleteVolume { name, force: _ }
            | PurgeVolume { name, force: _ }
            | Backups(BackupRequest::Show { volume: name })
            | FlattenVolume { name, cancel: _ }
            | ReconnectClients { name }
            | CheckSettings {
                name,
                id: _,
                at_every_gateway: _,
            }
            | ListSnapshots { volume: name } => self.check_own(name),
            RollBack { volume, snapshot } => self.check_own(volume).and(check_chosen(snapshot)),
            DeleteSnapshot { name, force: _ } => {
                (self.check_own(&name.volume)).and(check_chosen(&name.snapshot))
            }
            Detach { volume, node } => {
                self.check_own(volume)?;
                // It may end what an earlier release has let it attach.
                if node.as_ref().is_none_or(|it| self.check_host(it).is_err()) {
                    check_chosen(snapshot_of(volume))?;
                }
                // An admin may have attached the volume to a host that the tenant could not choose.
                let is_attached = |node| attachments::find(registry, node, volume).is_ok();
                match node {
                    Some(node) if !self.is_repeated && !is_attached(node) => self.check_host(node),
                    _ => Ok(()),
                }
            }
            CheckDeletion(id) => self.check_own(registry.volumes.get(id).map_or("", |it| &it.name)),
            Attach {
                volume,
                node,
                access: _,
                force: _,
            }
            | AttachStandby {
                volume,
                node,
                force: _,
            } => {
                self.check_own(volume).and(self.check_host(node))?;
                check_chosen(snapshot_of(volume))?;
                self.check_attachments(volume, node)
            }
            ShowNode { name } => self.check_host(name),

            PlaceVolume(spec, placement) => self.admit(&spec.name, spec.size_bytes, placement),
            CloneVolume {
                volume,
                snapshot,
                name,
                placement,
            } => {
                let is_own = self.check_own(volume).and(check_chosen(snapshot));
                let (volume, snapshot) = (volume.clone(), snapshot.clone());
                let source = registry.find_snapshot(&SnapshotName { volume, snapshot });
                let is_public =
                    (source.as_ref()).is_ok_and(|it| registry.is_public((it.0, it.1.id)));
                if !is_public && !self.is_repeated {
                    is_own?;
                }
                self.admit(name, source.map_or(0, |it| it.1.size_bytes), placement)
            }
            ResizeVolume {
                name,
                size_bytes,
                force: false,
            } => {
                let volume = self.find_own(name)?;
                let growth_bytes = size_bytes.saturating_sub(volume.size_bytes);
                self.check_quota(growth_bytes.saturating_mul(tenancy::copies(volume)), 0)
            }
            CreateSnapshot(name) => self.admit_snapshots(std::slice::from_ref(name)),
            CreateSnapshotSet(names) => self.admit_snapshots(names),

            Trash(TrashRequest::List {
                tenant: wanted,
                after: _,
            }) => narrow(wanted, tenant),
            Trash(TrashRequest::Show(id) | TrashRequest::Purge(id)) => {
                self.find_own_id(*id).map(drop)
            }
            Trash(TrashRequest::Restore { id, name }) => {
                self.check_own(name)?;
                let volume = self.find_own_id(*id)?;
                if !registry.trash().contains(id) {
                    return Ok(());
                }
                let (before, _) = tenancy::charge(registry, tenant, None);
                let (after, _) = tenancy::charge(registry, tenant, Some(volume));
                self.check_quota(after.saturating_sub(before), 1)
            }

            SelectVolumes {
                selection: Selection { tenant: wanted, .. },
                after: _,
                limit: _,
            }
            | SelectHealth(Selection { tenant: wanted, .. }) => narrow(wanted, tenant),
            Tenancy(TenancyRequest::ListImages { after: _ }) => Ok(()),
            Tenancy(TenancyRequest::ShowTenant { name }) if name == tenant => Ok(()),
            _ if mutant!(open_by_default) => Ok(()),
            _ => Err(forbidden("a tenant's token cannot ask for this")),
        }
    }

    fn check_own(&self, name: &str) -> Result<(), Refusal> {
        let tenant = self.tenant;
        if tenant_of(name) == Some(tenant) {
            return Ok(());
        }
        let prefix = format!("{tenant}{TENANT_SEPARATOR}");
        Err(
            forbidden(format!("this token is only for the volumes of {tenant}"))
                .hint(format!("begin the name with {prefix} as in {prefix}web1")),
        )
    }

    fn find_own(&self, name: &str) -> Result<&VolumeEntry, Refusal> {
        self.check_own(name)?;
        let id = self.registry.find_volume(name).map_err(screen_refusal)?;
        Ok(&self.registry.volumes[&id])
    }

    /// Another's id gets the same refusal as one that no volume has.
    fn find_own_id(&self, id: VolumeId) -> Result<&VolumeEntry, Refusal> {
        let volume = self.registry.volumes.get(&id);
        let volume = volume.filter(|it| tenant_of(&it.name) == Some(self.tenant));
        let volume = volume.ok_or_else(|| screen_refusal(trash::not_in_trash(id)))?;
        if self.registry.doubts_name(id) && self.registry.trash().contains(&id) {
            return Err(forbidden(
                "since the manager's restore, only an admin can vouch for this volume",
            ));
        }
        Ok(volume)
    }

    fn check_host(&self, host: &String) -> Result<(), Refusal> {
        let is_allowed = match &self.allowance.hosts[..] {
            [] => (self.registry.nodes.get(host)).is_some_and(|it| it.role == Role::Gateway),
            hosts => hosts.contains(host),
        };
        (is_allowed.then_some(())).ok_or_else(|| screen_refusal(names::not_found("node", host)))
    }

    /// A gateway serves only so many attachments, and that of a snapshot takes a place as any other does.
    fn check_attachments(&self, volume: &str, host: &str) -> Result<(), Refusal> {
        let (registry, tenant) = (self.registry, self.tenant);
        let max_volumes = self.allowance.max_volumes;
        let attached = registry.attachments_of(host).map_err(screen_refusal)?;
        let own = (attached.iter())
            .map(|id| &registry.volumes[&registry.attachments[id].volume])
            .filter(|it| tenant_of(&it.name) == Some(tenant));
        let is_new = !self.is_repeated && attachments::find(registry, host, volume).is_err();
        if is_new && own.count() as u64 >= max_volumes {
            let message =
                format!("{tenant} may attach {max_volumes} volumes and snapshots to a host");
            return Err(Refusal::new(RefusalKind::OverQuota, message).hint("detach some first"));
        }
        Ok(())
    }

    /// Judges a new volume, and gives it the tenant's rate limits.
    fn admit(&self, name: &str, size_bytes: u64, placement: &mut Placement) -> Result<(), Refusal> {
        let allowance = self.allowance;
        let Placement {
            near,
            grow_to_bytes,
            limits,
            is_plain,
            code: _,
        } = placement;
        self.check_own(name)?;
        if *is_plain && !mutant!(tenant_chooses_plain) {
            return Err(forbidden("a tenant cannot turn encryption off")
                .hint("leave out `encrypted`, or ask an admin"));
        }
        near.iter().try_for_each(|it| self.check_host(it))?;
        if ![Limits::default(), allowance.limits].contains(limits) {
            return Err(forbidden("a tenant cannot choose its own rate limits"));
        }
        *limits = allowance.limits;
        *grow_to_bytes = allowance.quota_bytes.min(*grow_to_bytes);

        // The handler refuses a name that is taken, and tells whether the request is done already.
        // The tenant's limits may have changed since then.
        let Some(id) = self.registry.volume_names().get(name) else {
            return self.check_quota(size_bytes, 1);
        };
        *limits = self.registry.volumes[id].limits;
        Ok(())
    }

    /// The handler refuses a name that is taken.
    fn admit_snapshots(&self, names: &[SnapshotName]) -> Result<(), Refusal> {
        let mut added_bytes = 0u64;
        for name in names {
            let volume = self.find_own(&name.volume)?;
            check_chosen(&name.snapshot)?;
            if (self
                .registry
                .snapshot_named(volume.record.id, &name.snapshot))
            .is_none()
            {
                added_bytes = added_bytes.saturating_add(volume.size_bytes);
            }
        }
        self.check_quota(added_bytes, 0)
    }

    fn check_quota(&self, added_bytes: u64, added_volumes: u64) -> Result<(), Refusal> {
        let (name, allowance) = (self.tenant, self.allowance);
        let (charged_bytes, volumes) = tenancy::charge(self.registry, name, None);
        let left_bytes = (allowance.quota_bytes).saturating_sub(charged_bytes);
        let message = if self.is_repeated {
            return Ok(());
        } else if added_bytes > left_bytes {
            let [added, left, quota] = [added_bytes, left_bytes, allowance.quota_bytes].map(Size);
            format!("this needs {added}, and {name} has {left} left of its quota of {quota}")
        } else if added_volumes > allowance.max_volumes.saturating_sub(volumes) {
            format!("{name} may have {} volumes", allowance.max_volumes)
        } else {
            return Ok(());
        };
        Err(Refusal::new(RefusalKind::OverQuota, message)
            .hint("delete volumes or snapshots, or ask for a higher quota"))
    }
}

/// Limits a selection to the token's own tenant or host.
fn narrow(wanted: &mut Option<String>, own: &str) -> Result<(), Refusal> {
    match wanted.get_or_insert_with(|| own.into()) == own {
        true => Ok(()),
        false => Err(forbidden(format!("this token is only for {own}"))),
    }
}

fn screen_reply(scope: &Scope, reply: Reply) -> Response {
    let is_own = |view: &VolumeView| match scope {
        Scope::Tenant { tenant } => {
            tenant_of(&view.name) == Some(tenant) || mutant!(shows_given_volume)
        }
        _ => true,
    };
    let volume = |view| screen_volume(scope, view);
    let node = |view| NodeView { volumes: 0, ..view };
    Ok(match reply {
        // An admin may have given the volume away while the response was held.
        Reply::Volume(view) if is_own(&view) => Reply::Volume(volume(view)),
        Reply::Volumes(views) if views.iter().all(is_own) => {
            Reply::Volumes(views.into_iter().map(volume).collect())
        }
        Reply::Nodes(views) => Reply::Nodes(views.into_iter().map(node).collect()),
        // The reason may name the bucket.
        Reply::Backups(views) => {
            Reply::Backups(Vec::from_iter(views.into_iter().map(|it| BackupView {
                failure: it.failure.map(|_| "ask an admin".into()),
                ..it
            })))
        }
        // Each of these is only about what its request has named.
        Reply::Done
        | Reply::Number(_)
        | Reply::Snapshots(_)
        | Reply::Health(_)
        | Reply::Tenants(_)
        | Reply::Images(_)
        | Reply::Trash(_)
        | Reply::ApiTokens(_) => reply,
        _ => return Err(forbidden("this token may not see the reply")),
    })
}

fn screen_volume(scope: &Scope, mut view: VolumeView) -> VolumeView {
    if let Scope::Host { host } = scope {
        view.attachments.retain(|it| it.node == *host);
        view.parent = None;
    }
    // An admin can clone one tenant's volume for another.
    if let Some(parent) = view.parent.as_mut().filter(|it| !it.public) {
        for name in [&mut parent.volume, &mut parent.snapshot] {
            name.take_if(|name| tenant_of(name) != tenant_of(&view.name));
        }
    }
    view
}

/// Keeps the words of a refusal only if they are about the request itself. Hints are for an admin.
fn screen_refusal(refusal: Refusal) -> Refusal {
    use RefusalKind::*;
    let message = match refusal.kind {
        Invalid | NotFound | Exists => &refusal.message,
        // The number would tell of other tenants' volumes.
        _ if refusal.cause == Some(Cause::HostLimit) => "the host can serve no more volumes",
        _ if refusal.cause.is_some() => &refusal.message,
        InUse => "something that this token may not see is in the way",
        NoPlacement => "the cluster has no room for this",
        Overtaken => "another request has changed the same thing",
        Unconfirmed => "too few servers have confirmed a change so far",
        _ => "the cluster cannot do this at present",
    };
    Refusal {
        message: message.into(),
        hint: None,
        ..refusal
    }
}

fn forbidden(message: impl Into<String>) -> Refusal {
    Refusal::new(RefusalKind::Forbidden, message)
}

fn unknown_token() -> Refusal {
    let message = "the API token is unknown, expired or revoked, or is from before a restore";
    Refusal::new(RefusalKind::Unauthorized, message)
        .hint("an admin makes another with `stonework api-token create`")
}
