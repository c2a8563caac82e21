//! Hands each admin's request to the part that has its rule, at most once.

use stonework_control::message::{AdminRequest, Reply, Response, Stamp};
use stonework_control::{
    Placement, Purpose, Refusal, RefusalKind, SnapshotName, TokenSecret, TrashRequest,
};
use stonework_map::{Access, PublicKey};

use super::Manager;
use crate::audit::{act_as, audit, count_lines};
use crate::changed_disks;
use crate::confirmation::{self};
use crate::recovery::{self};
use crate::registry::{Event, Target};
use crate::requests::idempotency::{self, Subject};
use crate::requests::{
    attachments, backups, clones, keys, maintenance, nodes, reconnection, repeats, salvage,
    servers, snapshots, tenancy, tokens, trash, volumes,
};
use crate::small_disks;

impl Manager {
    pub(super) fn join(&mut self, key: PublicKey, name: &str, secret: &TokenSecret) -> Response {
        let issuer = self.registry.tokens.get(name).map(|it| it.issuer);
        let _acting = issuer.map(|it| act_as(self.registry.name_of(&it)));
        let mut joined = tokens::join(
            &mut self.registry,
            key,
            name,
            secret,
            self.wall_clock.as_secs(),
        )?;
        if self.registry.tokens[name].purpose == Purpose::NewKey {
            self.plan();
            joined.unconfirmed = self.revoked().check_old_keys(name).err();
        } else {
            joined.unconfirmed = self.revoked().check_ended_rights().err();
        }
        Ok(Reply::Joined(joined))
    }

    /// Applies an admin's request unless its stamp shows that it has been applied or overtaken.
    pub(super) fn apply_once(
        &mut self,
        admin: PublicKey,
        stamp: Stamp,
        request: AdminRequest,
    ) -> Response {
        let has_applied = self.registry.has_applied(stamp.key);
        if has_applied && let Some(subject) = idempotency::subject(&request) {
            let applied_to = self.registry.applied_to(stamp.key);
            if !matches!(subject, Subject::DeletedVolume(_)) {
                idempotency::check_same_ids(&self.registry, &applied_to, &request)?;
            }
            return match subject {
                Subject::Volume(name) => self.show_volume(&name),
                // A recovery may have given the deletion up, and an older volume may have had the name.
                Subject::DeletedVolume(_) if stamp.seen_changes < self.registry.meta.resumed_at => {
                    Err(confirmation::unknown_outcome())
                }
                Subject::DeletedVolume(_) => (applied_to.first().copied())
                    .map(Reply::Number)
                    .ok_or_else(confirmation::unknown_outcome),
                Subject::Snapshots(volume) => self.list_snapshots(&volume),
                Subject::SnapshotSet(names) => self.show_set(&names),
                Subject::Server(name) => self.show_server(&name),
                Subject::Nothing => Ok(Reply::Done),
            };
        }

        let mut targets = idempotency::targets(&self.registry, &request);
        idempotency::check_not_overtaken(&self.registry, stamp, &targets)?;
        if let AdminRequest::CloneVolume { volume, .. } = &request {
            clones::check_source_is_same(&self.registry, stamp, volume)?;
        }
        if let AdminRequest::Resume { .. } = request {
            idempotency::check_may_resume(&self.registry, stamp)?;
        }
        // Its token may be spent by now, and must not be made anew.
        if has_applied && let AdminRequest::Invite(it) = &request {
            return tokens::invited_kind(&self.registry, &it.name, &it.purpose).map(Reply::Invited);
        }
        let before = idempotency::ids(&self.registry, &request);
        let number = self.registry.count_applied();
        let reply = self.apply(admin, request.clone())?;
        if !has_applied && !targets.is_empty() {
            // After a deletion, the name means nothing.
            let after = idempotency::ids(&self.registry, &request);
            let ids = if after.is_empty() { before } else { after };
            targets.extend(ids.into_iter().map(Target::Id));
            self.registry.note_applied(number, stamp.key, targets);
        }
        Ok(reply)
    }

    /// Applies an admin's request. The caller has checked the admin's role, and that the state is current.
    ///
    /// Most rules say in the audit trail what they have done. Any other change is written there as it was
    /// asked for, so that none can be left out.
    pub(super) fn apply(&mut self, admin: PublicKey, request: AdminRequest) -> Response {
        let _acting = act_as(self.registry.name_of(&admin));
        let (change, lines) = (request.is_change().then(|| request.clone()), count_lines());
        let reply = self.hand_to_rule(admin, request)?;
        if let Some(request) = change.filter(|_| count_lines() == lines) {
            audit!(INFO, ?request, "accepted a request");
        }
        Ok(reply)
    }

    fn hand_to_rule(&mut self, admin: PublicKey, request: AdminRequest) -> Response {
        use AdminRequest::*;
        repeats::check_not_gone(self.revoked(), &request)?;
        let Self {
            registry,
            liveness,
            planner,
            quotas,
            ..
        } = self;
        let done = |()| Reply::Done;

        // The requests that change a volume all respond with the volume. The others return early.
        let volume = match request {
            CreateVolume(spec) => volumes::create(
                registry,
                liveness,
                planner,
                quotas,
                spec,
                Placement::default(),
            )?,
            PlaceVolume(spec, placement) => {
                volumes::create(registry, liveness, planner, quotas, spec, placement)?
            }
            ResizeVolume {
                name,
                size_bytes,
                force,
            } => volumes::resize(registry, liveness, planner, &name, size_bytes, force)?,
            ReconnectClients { name } => reconnection::ask(registry, &name)?,
            CheckSettings {
                id,
                at_every_gateway,
                name,
            } => {
                confirmation::check_settings(registry, &name, id)?;
                let (watchers, now) = (&self.watchers, liveness.now());
                return reconnection::check(registry, watchers, id, at_every_gateway, now)
                    .map(done);
            }
            RenameVolume { old, new } => volumes::rename(registry, &old, new)?,
            CheckName { name, id } => {
                return confirmation::check_name(registry, &name, id).map(done);
            }
            LimitVolume { name, limits } => volumes::set_limits(registry, &name, limits)?,
            Attach {
                volume,
                node,
                access,
                force,
            } => {
                let kind = attachments::Kind::Plain(access);
                let id = attachments::attach(registry, &self.watchers, &volume, node, kind, force)?;
                if access == Access::Exclusive {
                    let (servers, records) = ((&*liveness, &self.heartbeats), &mut self.records);
                    let placing = (planner, &records.introductions);
                    records.regroupings.plan(registry, servers, placing, id);
                }
                return self.show_volume(&volume);
            }
            AttachStandby {
                volume,
                node,
                force,
            } => {
                let kind = attachments::Kind::Standby;
                attachments::attach(registry, &self.watchers, &volume, node, kind, force)?
            }
            Detach { volume, node } => {
                attachments::detach(registry, &volume, node.as_deref())?;
                return self.show_volume(&volume);
            }

            CloneVolume {
                volume,
                snapshot,
                name,
                placement,
            } => {
                let names = (SnapshotName { volume, snapshot }, name);
                clones::create(registry, liveness, planner, quotas, names, placement)?
            }
            FlattenVolume { name, cancel } => clones::flatten(registry, &name, cancel)?,
            SalvageVolume { name, force } => salvage::salvage(registry, liveness, &name, force)?,
            RollBack { volume, snapshot } => {
                clones::roll_back(registry, liveness, &SnapshotName { volume, snapshot })?
            }
            DeleteVolume { name, force } => return self.delete_volume(&name, force),
            PurgeVolume { name, force } => {
                let id = volumes::delete(registry, &name, force, None);
                return id.map(|id| Reply::Number(id.0));
            }
            Backups(request) => {
                return backups::apply(registry, request, self.wall_clock.as_secs());
            }
            Trash(TrashRequest::List { tenant, after }) => {
                let page = trash::list(
                    registry,
                    (tenant, after),
                    (&self.trash, self.wall_clock.as_secs()),
                );
                return Ok(Reply::Trash(page));
            }
            Trash(TrashRequest::Show(id)) => {
                return trash::show(registry, id, (&self.trash, self.wall_clock.as_secs()))
                    .map(|it| Reply::Trash(vec![it]));
            }
            Trash(TrashRequest::Restore { id, name }) => {
                trash::restore(registry, liveness, planner, (id, name))?
            }
            Trash(TrashRequest::Purge(id)) => {
                return trash::purge(registry, liveness, id).map(done);
            }
            CheckDeletion(id) => {
                return confirmation::check_deletion(registry, liveness, id).map(done);
            }
            ShowVolume { name } => return self.show_volume(&name),
            ListVolumes { after } => return Ok(Reply::Volumes(self.views().volumes(after))),

            CreateSnapshot(name) => {
                let volume =
                    snapshots::create(registry, liveness, &name, self.wall_clock.as_secs())?;
                self.upkeep.review_now(volume);
                return self.list_snapshots(&name.volume);
            }
            CreateSnapshotSet(names) => {
                snapshots::create_set(
                    registry,
                    (liveness, quotas),
                    &names,
                    self.wall_clock.as_secs(),
                )?;
                return self.show_set(&names);
            }
            DeleteSnapshot { name, force } => {
                snapshots::delete(registry, &name, force)?;
                return self.list_snapshots(&name.volume);
            }
            NoteOrigin {
                volume,
                snapshot,
                origin,
            } => {
                registry.note_origin(volume, snapshot, origin);
                audit!(
                    INFO,
                    volume_id = volume.0,
                    snapshot_id = snapshot.0,
                    "noted a snapshot's origin"
                );
                return Ok(Reply::Done);
            }
            ListSnapshots { volume } => return self.list_snapshots(&volume),
            SelectVolumes {
                selection,
                after,
                limit,
            } => {
                return Ok(Reply::Volumes(
                    self.views().select(&selection, after, limit),
                ));
            }
            SelectHealth(selection) => {
                return Ok(Reply::Health(self.health(false).select(&selection)));
            }
            Tenancy(request) => {
                return tenancy::apply(registry, admin, request, self.wall_clock.as_secs());
            }

            AddServer { name, key, domain } => return self.add_server(name, key, domain),
            DrainServer { name, drain } => return self.drain_server(&name, drain),
            RemoveServer { name, force } => return self.remove_server(&name, force),
            MoveServers { names, domain } => {
                planner.plan_soon(liveness.now());
                return servers::set_domain(registry, &names, domain).map(done);
            }
            StateSize { names, size_bytes } => {
                planner.plan_soon(liveness.now());
                return small_disks::state_size(registry, &names, size_bytes).map(done);
            }
            AcceptDisks { names } => {
                let heard = (liveness, &self.recovery.promises);
                return changed_disks::accept(registry, heard, &names).map(done);
            }
            SetMaintenance { names, seconds } => {
                let now = self.wall_clock.as_secs();
                return maintenance::set(registry, liveness, &names, seconds, now).map(done);
            }
            ListServers => return Ok(Reply::Servers(self.views().servers())),
            CanStop { servers, within_ms } => {
                changed_disks::review(registry, liveness);
                let stopping = servers
                    .iter()
                    .filter_map(|it| registry.find_server(it).ok());
                self.upkeep
                    .hurry_exposures(stopping.flat_map(|it| registry.volumes_on(it)));
                return servers::blockers_of_stopping(registry, liveness, &servers, within_ms)
                    .map(Reply::Blockers);
            }

            AddNode { name, key, role } => return nodes::add(registry, name, key, role).map(done),
            RemoveNode {
                name,
                force,
                revoke: true,
            } => return nodes::remove_and_revoke(registry, &name, force).map(done),
            RemoveNode { name, force, .. } => {
                return nodes::remove(registry, &name, force).map(done);
            }
            ShowNode { name } => return self.views().node(&name).map(|it| Reply::Nodes(vec![it])),
            ListNodes { after } => return Ok(Reply::Nodes(self.views().nodes(after))),
            Invite(invitation) => {
                return tokens::invite(registry, admin, invitation, self.wall_clock.as_secs())
                    .map(Reply::Invited);
            }
            Revoke { who, force } => {
                keys::revoke(registry, liveness, admin, &who, force)?;
                self.plan();
                return Ok(Reply::Done);
            }
            CheckRevocation(key) => return self.revoked().check_key(&key).map(done),

            Status { sync_check: check } => return Ok(self.status(check)),
            Overview => return Ok(Reply::Overview(Box::new(self.overview()))),
            StartSyncCheck => return Ok(Reply::Number(self.start_sync_check())),
            CountChanges => return Ok(Reply::Number(registry.count_applied())),
            CheckChange(key) => return self.revoked().check_change(key).map(done),
            StartScrub => {
                let scrub = registry.start_scrub();
                audit!(INFO, "started a scrub");
                return Ok(Reply::Number(scrub));
            }
            SetRebuildRate { bytes_per_second } => {
                return servers::set_rebuild_rate(registry, bytes_per_second).map(done);
            }
            SwitchFormat { format, force } => {
                return self.releases.switch(registry, format, force).map(done);
            }
            Resume { force } => {
                return self
                    .recovery
                    .resume(registry, liveness, force)
                    .inspect(|_| audit!(WARN, force, "resumed the manager"))
                    .inspect(|_| liveness.thaw_groups(registry))
                    .inspect(|_| volumes::spread_grown(registry, liveness, planner))
                    .map(Reply::Recovered);
            }
            ConfirmName { name, id } => {
                return registry.confirm_name(&name, id).map(done);
            }
            Rename { old, new, domain } => {
                return recovery::rename(registry, &old, new, domain).map(done);
            }
        };
        self.dispatch_events();
        Ok(Reply::Volume(self.views().volume(volume)))
    }

    /// Whoever deletes a volume to make room may need that with the next request, so the review does not wait.
    fn delete_volume(&mut self, name: &str, force: bool) -> Response {
        let has_trash = !self.trash.keep_time.is_zero();
        let trashed_at_seconds = has_trash.then_some(self.wall_clock.as_secs());
        let id = volumes::delete(&mut self.registry, name, force, trashed_at_seconds)?;
        self.review_trash();
        Ok(Reply::Number(id.0))
    }

    fn show_volume(&self, name: &str) -> Response {
        let (volume, snapshot) = self.registry.find_subject(name)?;
        Ok(Reply::Volume(self.views().subject(volume, snapshot)))
    }

    /// An old record may lack snapshots that are taken, and have others that are gone.
    fn list_snapshots(&self, volume: &str) -> Response {
        let volume = self.registry.find_volume(volume)?;
        self.registry.check_relearned(volume)?;
        Ok(Reply::Snapshots(self.views().snapshots(volume)))
    }

    fn show_set(&self, names: &[SnapshotName]) -> Response {
        let members = snapshots::find_set(&self.registry, names).ok_or_else(|| {
            let message =
                "the set could not be taken whole, or one of its snapshots has been deleted since";
            Refusal::new(RefusalKind::Overtaken, message)
                .hint("see `stonework status`, and ask anew")
        })?;
        let view =
            |(volume, pin)| (self.views().snapshots(volume).into_iter()).find(|it| it.id == pin);
        Ok(Reply::Snapshots(
            members.into_iter().filter_map(view).collect(),
        ))
    }

    fn show_server(&self, name: &str) -> Response {
        Ok(Reply::Server(Box::new(
            self.views().server(self.registry.find_server(name)?),
        )))
    }

    fn add_server(&mut self, name: String, key: PublicKey, domain: String) -> Response {
        let id = servers::add(&mut self.registry, name, key, domain)?;
        self.dispatch_events();
        Ok(Reply::Server(Box::new(self.views().server(id))))
    }

    fn remove_server(&mut self, name: &str, force: bool) -> Response {
        let id = self.registry.find_server(name)?;
        if !force && self.registry.groups_of(id).next().is_none() {
            let behind = servers::nodes_with_old_records(
                &mut self.registry,
                &self.watchers,
                &mut self.upkeep,
                id,
            );
            if !behind.is_empty() {
                // Their next watches say what they have by then.
                behind.iter().for_each(|node| self.wake_node(node));
                return Err(servers::old_records(name, &behind));
            }
        }
        servers::remove(&mut self.registry, &self.liveness, name, force)?;
        self.upkeep.review_soon();
        self.plan();
        Ok(Reply::Done)
    }

    fn drain_server(&mut self, name: &str, is_draining: bool) -> Response {
        servers::set_draining(&mut self.registry, name, is_draining)?;
        self.plan();
        // The plan may have ended the removal of this very server.
        self.show_server(name)
    }

    fn status(&mut self, check: u64) -> Reply {
        // No check is stored, so one that an earlier manager has begun begins again.
        if check > 0 && !self.liveness.is_checked_since(None) {
            self.start_sync_check();
        }
        if self.liveness.take_answered_check(&self.registry) {
            self.handle_answered_check();
        }
        if check > 0 {
            self.upkeep.hurry_all_exposures();
        }
        // An admin who is told that all is well may replace the next disk before the next tick.
        changed_disks::review(&mut self.registry, &self.liveness);
        // Between the end of one move and the start of the next, a drain would seem to be over.
        if self.planner.plan_at().is_some() {
            self.plan();
        }
        (self.registry).note_findings_shown(|it| self.liveness[it].is_up());
        Reply::Status(Box::new(self.health(check > 0).status()))
    }

    /// An admin is about to be told that any 2f servers can be spared. That is false while a member lacks
    /// a segment that no commit has, or a close is under way, so such a volume must commit first. Later
    /// closes are not waited for, since a busy cluster always has one.
    fn handle_answered_check(&mut self) {
        for id in self.registry.kept_volumes().clone() {
            let entry = &self.registry.volumes[&id];
            if entry.needs_fence
                || entry.record.log.is_fenced
                || self.liveness.is_uneven(&self.registry, &entry.record)
            {
                self.registry.expose(id);
                self.upkeep.review_now(id);
            }
        }
        self.planner.plan_soon(self.liveness.now());
    }

    /// From now on, members count as in sync only by later reports.
    fn start_sync_check(&mut self) -> u64 {
        self.liveness.begin_check();
        self.handle_event(Event::CommandsChanged);
        self.registry.meta.term.0
    }
}
