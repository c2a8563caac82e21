//! What an admin asks of the manager. A request that is refused has no effect, and is not repeated.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use stonework_control::message::{AdminRequest, Reply, Request};
use stonework_control::{SnapshotName, VolumeSpec};
use stonework_manager_core::Intervention;
use stonework_map::{BLOCK_BYTES, GroupId, PinId, Position, ServerId, VolumeId};

use crate::judge::Snapshot;
use crate::manager::Control;
use crate::{World, keys};

/// For this long after its start a manager waits for the servers, and cannot be resumed.
const GRACE_PERIOD: Duration = Duration::from_secs(5);

impl World {
    /// Registers the servers, starts them, and creates the volume. The first group begins at server 0, the
    /// second at server 1, and so on.
    pub(crate) fn found_the_cluster(&mut self) {
        let setup = self.setup;
        self.start_first_manager();
        for id in self.server_ids() {
            self.intervene(Intervention::AddServer(id, keys::server(id).public()));
        }
        self.hurry_the_manager(GRACE_PERIOD);
        self.server_ids().for_each(|id| self.start_server(id));
        self.exchange_heartbeats();

        for first in 0..setup.groups {
            let members = self
                .server_ids()
                .cycle()
                .skip(first)
                .take(setup.code.width());
            self.intervene(Intervention::AddGroup(setup.code, members.collect()));
        }
        self.place_volumes_past(0);
        let first_log = Vec::from_iter(self.server_ids().take(setup.code.log().width()));
        self.place_logs_on(first_log);
        let created = self.admin(AdminRequest::CreateVolume(VolumeSpec {
            name: "v0".into(),
            size_bytes: setup.blocks * BLOCK_BYTES as u64,
            block_bytes: setup.unit_blocks * BLOCK_BYTES as u32,
            code: setup.code,
        }));
        created.expect("all servers are up");
        self.place_logs_on(Vec::new());
        self.managers.backup = self.copy_database();
        self.exchange_heartbeats();
    }

    fn exchange_heartbeats(&mut self) {
        for _ in 0..2 {
            self.run_for(Duration::from_millis(2));
            self.heartbeats(true);
        }
        let pause_ms = if self.setup.control == Control::Steps {
            2
        } else {
            200
        };
        self.run_for(Duration::from_millis(pause_ms));
    }

    /// New volumes do not write to so many of the first groups.
    pub(crate) fn place_volumes_past(&mut self, skipped_groups: usize) {
        let groups = (skipped_groups..self.setup.groups).map(|it| GroupId(it as u32 + 1));
        self.override_with(|it| it.groups = Some(groups.collect()));
    }

    pub(crate) fn volume(&self) -> VolumeId {
        self.judge.borrow().latest_record().id
    }

    pub(crate) fn volume_name(&self) -> String {
        self.judge.borrow().volume_name.clone()
    }

    /// `None` if no manager is up, or it refuses.
    pub(crate) fn admin(&mut self, request: AdminRequest) -> Option<Reply> {
        self.ask_as_admin(Request::Admin(request))
    }

    fn ask_as_admin(&mut self, request: Request) -> Option<Reply> {
        self.note(|| format!("an admin asks {request:?}"));
        let (link, key) = (self.managers.new_link(), keys::manager().public());
        let response = self.with_manager(|manager| manager.ask(link, key, request))??;
        (response.inspect_err(|it| self.note(|| format!("the admin is refused: {it}")))).ok()
    }

    /// Ends a recovery as soon as the volume's log has answered, without waiting for all servers. `None`
    /// unless the manager then takes changes.
    pub(crate) fn resume(&mut self) -> Option<()> {
        self.credentials()?;
        let (name, id) = (self.volume_name(), self.volume());
        if !self.manager()?.is_recovering() && !self.manager()?.doubts_name(id) {
            return Some(());
        }
        self.watch_all();
        self.ask_as_admin(Request::Vouch(keys::manager().public()))?;
        if self.manager()?.is_recovering() {
            let resume = || AdminRequest::Resume { force: true };
            self.admin(resume()).or_else(|| {
                self.hurry_the_manager(GRACE_PERIOD);
                self.admin(resume())
            })?;
        }
        self.admin(AdminRequest::ConfirmName { name, id }).map(drop)
    }

    /// Makes a request about the volume, which gets the volume's name.
    pub(crate) fn command(&mut self, request: impl FnOnce(String) -> AdminRequest) -> Option<()> {
        self.resume()?;
        self.admin(request(self.volume_name())).map(drop)
    }

    /// Ends the attachment of one node, or all.
    pub(crate) fn detach_from(&mut self, node: Option<String>) -> Option<()> {
        self.command(|volume| AdminRequest::Detach { volume, node })
    }

    pub(crate) fn grow(&mut self, factor: u64) -> Option<()> {
        let size_bytes = self.judge.borrow().latest_record().size_bytes * factor;
        self.command(|name| AdminRequest::ResizeVolume {
            name,
            size_bytes,
            force: true,
        })
    }

    pub(crate) fn snapshot_name(&self, pin: PinId) -> SnapshotName {
        let snapshot = self.judge.borrow().snapshots[&pin].name.clone();
        let volume = self.volume_name();
        SnapshotName { volume, snapshot }
    }

    pub(crate) fn ask_for_snapshot(&mut self) -> Option<PinId> {
        self.resume()?;
        let now = self.judge.borrow_mut().history.tick();
        let (volume, snapshot) = (self.volume_name(), format!("s{now}"));
        let name = snapshot.clone();
        self.admin(AdminRequest::CreateSnapshot(SnapshotName {
            volume,
            snapshot,
        }))?;

        let pin = self.manager()?.snapshot_named(self.volume(), &name)?;
        let snapshot = Snapshot {
            name,
            times: now..now,
            ..Snapshot::default()
        };
        self.judge.borrow_mut().snapshots.insert(pin, snapshot);
        Some(pin)
    }

    pub(crate) fn delete_oldest_snapshot(&mut self) -> Option<()> {
        let record = self.judge.borrow().latest_record().clone();
        let manager = self.manager()?;
        let mut kept =
            (record.snapshots()).filter_map(|it| manager.snapshot_named(record.id, &it.name));
        let name = self.snapshot_name(kept.next()?);
        self.command(|_| AdminRequest::DeleteSnapshot { name, force: true })
    }

    /// Gives a random seat of the first group to a server outside it, unless a replacement is under way. A
    /// manager that moves shards is only told to drain the member, and to keep the server that was drained before.
    pub(crate) fn replace_a_member(&mut self) -> Option<()> {
        self.resume()?;
        let group = self.manager()?.groups().next()?.clone();
        let position = self.rng.random_range(0..group.code.width());
        if self.setup.control == Control::None {
            let leaver = group.members[position].endpoint.server;
            for (server, drain) in self
                .drained
                .replace(leaver)
                .map(|it| (it, false))
                .into_iter()
                .chain([(leaver, true)])
            {
                let name = format!("s{server}");
                self.admin(AdminRequest::DrainServer { name, drain });
            }
            return Some(());
        }
        let is_outside =
            |it: &ServerId| group.sources().all(|(_, seat)| seat.endpoint.server != *it);
        let joiner = self.server_ids().filter(is_outside).choose(&mut self.rng)?;
        group
            .former
            .is_none()
            .then(|| self.replace(position as Position, joiner))??;

        // Some changes are left halfway, for later heartbeats or another manager to finish.
        let everybody = Vec::from_iter(self.server_ids());
        if self.rng.random_ratio(2, 3) {
            self.finish_group_change(&everybody);
        } else {
            for _ in 0..self.rng.random_range(1..4) {
                let count = self.rng.random_range(everybody.len() / 2..=everybody.len());
                let servers = self.server_ids().choose_multiple(&mut self.rng, count);
                self.exchange_ballots(&servers);
            }
        }
        Some(())
    }

    pub(crate) fn replace(&mut self, position: Position, joiner: ServerId) -> Option<()> {
        self.intervene(Intervention::Replace(GroupId(1), position, joiner))
    }
}
