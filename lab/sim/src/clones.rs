//! Clones, flattening and rollbacks.
//!
//! A world has one volume at a time. When that is cloned it becomes a remnant, and the run goes on with the
//! clone. So every script of the other modes can be played on a clone.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use stonework_control::message::{AdminRequest, Reply};
use stonework_control::{SnapshotName, VolumeView};
use stonework_map::PinId;

use crate::world::Role;
use crate::{Action, NodeId, Story, World};

/// The seeds from this one on begin with a clone, and go on in either mode.
pub const FIRST_CLONED_SEED: u64 = 1_000_000_000_000_000;

impl World {
    /// Clones a snapshot, deletes the volume, ends its hosts, and goes on with the clone. That does not write
    /// to so many of the first groups.
    pub fn clone_snapshot(&mut self, pin: PinId, skipped_groups: usize) -> Option<()> {
        self.resume()?;
        // The judge follows one line of revisions, and a clone's go on from the manager's record.
        let (parent, latest) = (
            self.credentials()?,
            self.judge.borrow().latest_record().clone(),
        );
        if parent.volume != latest || !parent.demands.pins.is_empty() {
            return None;
        }
        self.note(|| format!("-- pin {pin} is cloned"));
        let SnapshotName { volume, snapshot } = self.snapshot_name(pin);
        self.place_volumes_past(skipped_groups);
        self.admin(AdminRequest::CloneVolume {
            volume: volume.clone(),
            snapshot,
            name: format!("v{}", latest.revision),
            placement: Default::default(),
        })?;
        self.admin(AdminRequest::DeleteVolume {
            name: volume,
            force: true,
        });

        let is_ended = |id: &NodeId| {
            Some(*id) != self.managers.leader && !matches!(self.nodes[id].role, Role::Server(_))
        };
        for node in Vec::from_iter(self.nodes.keys().copied().filter(is_ended)) {
            self.kill(node);
        }
        let mut attachments = self.attachments.borrow_mut();
        (attachments.of_holders, attachments.are_shared) = (None, false);
        self.managers.backup = self.copy_database();
        Some(())
    }

    /// Deletes the other volumes again, which a restore has brought back because no record had told of that.
    pub(crate) fn delete_ancestors(&mut self) -> Option<()> {
        self.resume()?;
        let Reply::Volumes(views) = self.admin(AdminRequest::ListVolumes { after: None })? else {
            panic!("a list was asked for")
        };
        let own = self.volume();
        for VolumeView { name, id, .. } in views.into_iter().filter(|it| it.id != own) {
            self.admin(AdminRequest::ConfirmName {
                name: name.clone(),
                id,
            });
            self.admin(AdminRequest::DeleteVolume { name, force: true });
        }
        Some(())
    }

    /// Detaches the volume, whose holder goes on running, and asks for a rollback.
    pub fn roll_back_to(&mut self, pin: PinId) -> Option<()> {
        self.note(|| format!("-- the volume is rolled back to pin {pin}"));
        self.detach_from(None)?;
        let SnapshotName { snapshot, .. } = self.snapshot_name(pin);
        self.command(|volume| AdminRequest::RollBack { volume, snapshot })
    }

    /// Asks for the volume to be flattened. Nobody is told.
    pub fn flatten(&mut self) -> Option<()> {
        self.command(|name| AdminRequest::FlattenVolume {
            name,
            cancel: false,
        })
    }

    /// Goes through a few generations of clones, of which some have had lying holders.
    pub(crate) fn descend(&mut self) -> Option<()> {
        use Action::*;
        let lives: [&[Action]; 6] = [
            &[],
            &[Takeover, Large, Write],
            &[Takeover, Burst, Commit, Large, Burst, Grow],
            &[Takeover, Burst, Pack, Burst, Snapshot, Trim, Burst],
            &[
                Takeover,
                Large,
                Burst,
                Snapshot,
                LiarTakeover,
                Lie,
                Lie,
                Lie,
                Lie,
            ],
            &[Takeover, Flood],
        ];
        for _ in 0..self.rng.random_range(1..4) {
            let choices = lives.len() - usize::from(self.rng.random_ratio(7, 8));
            for &action in *lives[..choices].choose(&mut self.rng)? {
                self.step(action, Duration::from_millis(30));
            }
            self.lift_the_quota();
            let pin = self.take_snapshot()?;
            self.limit_the_quota(self.setup.max_quota_parts, self.setup.disk_size());
            let skipped_groups = self.rng.random_range(0..self.setup.groups);
            self.clone_snapshot(pin, skipped_groups)?;
        }
        Some(())
    }

    /// Now and then takes a step of this module, if the run has begun with a clone.
    pub(crate) fn interject(&mut self) -> Option<()> {
        if self.volume() == self.judge.borrow().first_record().id {
            return None;
        }
        let is_shared = self.attachments.borrow().are_shared;
        let inspected = {
            let judge = self.judge.borrow();
            let pins = judge.latest_record().snapshots().map(|pin| pin.id);
            pins.filter(|id| judge.snapshots[id].contents.is_some())
                .choose(&mut self.rng)
        };
        match self.rng.random_range(0..24) {
            0 => return self.flatten(),
            1..3 => return self.act(Action::Snapshot),
            3..6 => return self.act(Action::Inspect),
            6..8 => return self.notify(),
            8 => self.clone_snapshot(inspected?, 0)?,
            9..14 if !is_shared => self.roll_back_to(inspected?)?,
            _ => return None,
        }
        self.run_for(Duration::from_millis(10));
        match is_shared {
            true => _ = self.join(stonework_volume::Role::Sharer),
            false => self.step(Action::Takeover, Duration::from_millis(10)),
        }
        Some(())
    }

    /// Takes a snapshot and reads it, so that the judge knows what it has.
    fn take_snapshot(&mut self) -> Option<PinId> {
        let pin = self.ask_for_snapshot()?;
        self.notify();
        self.settle()?;
        self.inspect(pin)?;
        self.settle().and(Some(pin))
    }
}

impl Story {
    /// Takes a snapshot, which can then be cloned or rolled back to.
    pub fn take_snapshot(&mut self) -> PinId {
        let pin = self.world.take_snapshot();
        let violation = || {
            self.world
                .judge
                .borrow()
                .violation()
                .expect("it has stalled")
        };
        pin.unwrap_or_else(|| panic!("a promise is broken: {}", violation()))
    }

    /// Goes on with a clone of this snapshot, which writes only to the last group.
    pub fn clone_snapshot(&mut self, pin: PinId) {
        let cloned = self.world.clone_snapshot(pin, self.world.setup.groups - 1);
        cloned.expect("a manager is up, and has the snapshot");
        self.heartbeats(Self::ALL);
    }

    /// Detaches the volume, and rolls it back.
    pub fn roll_back_to(&mut self, pin: PinId) {
        self.world.roll_back_to(pin);
        self.then(());
    }

    /// Asks for the volume to be flattened. Nobody is told.
    pub fn ask_for_flattening(&mut self) {
        self.world.flatten();
        self.then(());
    }
}
