//! Clones, flattening and rollbacks.
//!
//! A world has one volume at a time. When that is cloned it becomes a remnant, and the run goes on with the
//! clone. So every script of the other modes can be played on a clone.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use stonework_ledger::next;
use stonework_map::{PinId, Share, Verified, Volume, VolumeId};

use crate::manager::{Facts, sign};
use crate::world::Role;
use crate::{Action, Story, World};

/// The seeds from this one on begin with a clone, and go on in either mode.
pub const FIRST_CLONED_SEED: u64 = 1_000_000_000_000_000;

impl Facts {
    /// Deletes the remnants that the volume no longer needs, and has the others name their groups' epochs.
    pub fn review_ancestors(&mut self, volume: &Volume) {
        for ancestor in self.ancestors.iter_mut().filter(|it| !it.is_deleted) {
            let mut next = next::copy(ancestor);
            for share in &mut next.shares {
                share.epoch = self.groups[share.group.0 as usize - 1].epoch;
            }
            if volume.ancestors().iter().all(|it| it.volume != ancestor.id) {
                *ancestor = sign(next::delete(ancestor));
            } else if next.shares != ancestor.shares {
                *ancestor = sign(next);
            }
        }
    }
}

impl World {
    /// Deletes the volume, ends its hosts, and goes on with a clone of its snapshot. The clone does not write
    /// to so many of the first groups.
    pub fn clone_snapshot(&mut self, pin: PinId, skipped_groups: usize) -> Option<()> {
        let (manager, parent) = (self.manager()?, self.judge.borrow().latest_record().clone());
        if !self.facts.borrow().wanted_pins.is_empty() {
            return None;
        }
        self.note(|| format!("-- pin {pin} is cloned"));
        let share = |group: &Verified<stonework_map::Group>| Share {
            group: group.id,
            epoch: group.epoch,
            quota_parts: 0,
            pinned: Default::default(),
        };
        let shares = self.facts.borrow().groups[skipped_groups..]
            .iter()
            .map(share)
            .collect();
        let identity = (VolumeId(parent.id.0 + 1), parent.name.clone());
        let clone = next::clone_of(&parent, parent.snapshot(pin)?, identity, shares, |_| {
            manager.plan_log()
        });
        let mut remnant = next::leave_remnant(&next::fence(&parent), manager.plan_log());
        next::unpin(&mut remnant, |it| it.id != pin);

        self.nodes
            .retain(|_, node| matches!(node.role, Role::Server(_)));
        let mut facts = self.facts.borrow_mut();
        facts.attached = None;
        facts.sharers.clear();
        facts.ancestors.push(sign(remnant));
        drop(facts);
        manager.adopt(sign(clone));
        self.backup = self.rows.borrow().clone();
        self.start_manager(false);
        Some(())
    }

    /// Detaches the volume, whose holder goes on running, and begins to roll it back. That comes to nothing
    /// if an attachment or a snapshot overtakes it.
    pub fn roll_back_to(&mut self, pin: PinId) -> Option<()> {
        self.note(|| format!("-- the volume is rolled back to pin {pin}"));
        let (facts, plan) = (self.facts.clone(), self.manager()?.plan_log());
        facts.borrow_mut().attached = None;
        self.with_manager(|manager| {
            manager.change(|it| (!next::may_be_reset(&it.volume)).then(|| next::fence(&it.volume)));
            manager.change(move |present| {
                let facts = facts.borrow();
                let is_quiet = facts.attached.is_none() && facts.wanted_pins.is_empty();
                (is_quiet && next::may_be_reset(&present.volume))
                    .then(|| next::roll_back(&present.volume, pin, plan))?
            });
        })
    }

    /// Asks for the volume to be flattened. Nobody is told.
    pub fn flatten(&mut self) -> Option<()> {
        self.note(|| "-- the volume is flattened".into());
        self.with_manager(|manager| {
            manager.change(|present| {
                let mut next = next::copy(&present.volume);
                next::set_flattening(&mut next, true);
                Some(next)
            })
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
            let max_quota_parts = self.facts.borrow().max_quota_parts;
            self.lift_the_quota();
            let pin = self.take_snapshot()?;
            self.facts.borrow_mut().max_quota_parts = max_quota_parts;
            let skipped_groups = self.rng.random_range(0..self.setup.groups);
            self.clone_snapshot(pin, skipped_groups)?;
        }
        Some(())
    }

    /// Now and then takes a step of this module, if the run has begun with a clone.
    pub(crate) fn interject(&mut self) -> Option<()> {
        if self.facts.borrow().ancestors.is_empty() {
            return None;
        }
        let is_shared = self.facts.borrow().sharers.are_in_charge();
        let inspected = {
            let judge = self.judge.borrow();
            let pins = judge.latest_record().pins.iter().map(|pin| pin.id);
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
            true => _ = self.join(stonework_volume::Role::Writer),
            false => self.step(Action::Takeover, Duration::from_millis(10)),
        }
        Some(())
    }

    /// Takes a snapshot and reads it, so that the judge knows what it has.
    fn take_snapshot(&mut self) -> Option<PinId> {
        self.act(Action::Snapshot);
        self.settle()?;
        let pin = self.judge.borrow().latest_record().pins.last()?.id;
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
