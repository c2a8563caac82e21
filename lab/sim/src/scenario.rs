//! The course of a random run: storms of calls and faults, with pauses between them. The calm in
//! [`ending`](crate::ending) follows the last storm.

use std::time::Duration;

use stonework_map::Access;

use crate::hosts::{Call, Verb};
use crate::world::World;

/// How long a run waits for what it cannot insist on.
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The calls that one host may have open.
const MAX_OPEN_CALLS: usize = 4;

impl World {
    pub fn play(&mut self) {
        let is_in_sync = self.rng.chance(0.9)
            && self.run_until(SHORT_TIMEOUT, |world| world.why_not_in_sync(0).is_none());
        for volume in self.plan.volumes() {
            self.attach(volume, self.plan.first_access);
        }
        if is_in_sync && self.plan.first_access == Access::Shared && self.rng.chance(0.4) {
            self.scripted_attack();
        }

        for storm in 0..self.plan.storms {
            if storm > 0 {
                self.pause_between_storms();
            }
            self.storm();
        }

        self.end_well();
        (0..self.hosts.len()).for_each(|host| self.crash_host(host));
        self.check_history();
        self.correct_servers()
            .into_iter()
            .for_each(|server| self.count_work(server));
    }

    fn storm(&mut self) {
        self.note(|_| "a storm begins".to_owned());
        (self.network.is_calm, self.liars.is_silent) = (false, false);
        for _ in 0..4 + self.rng.below(40 / self.plan.storms) {
            if self.rng.chance(self.plan.calls) {
                self.draw_call();
            }
            if self.rng.chance(self.plan.lying_writes) {
                self.draw_lying_write();
            }
            self.attack_actively();

            let volume = self.rng.pick(&self.plan.volumes());
            self.disturb_hosts(volume);
            self.disturb();

            let span = self.rng.wait(self.plan.unit * self.plan.step_units);
            self.run_for(span);
        }
    }

    /// Lets the cluster heal for a while, so that the next storm may find room within the bound.
    fn pause_between_storms(&mut self) {
        self.calm();
        let limit = self.plan.unit * self.rng.pick(&[10, 100, 400]);
        self.run_until(limit, |world| {
            world.has_recovered() && world.why_not_in_sync(0).is_none()
        });
    }

    pub fn draw_call(&mut self) {
        let volume = self.rng.pick(&self.plan.volumes());
        let is_write = self.rng.below(10) < self.plan.writes_in_ten;
        let anyone = self.hosts_where(|it| {
            it.volume == volume && it.is_alive() && (!is_write || it.access.may_write())
        });
        let host = match (self.rng.below(10), self.rng.pick_any(&anyone)) {
            (0..2, Some(&host)) => Some(host),
            (2, _) if !is_write => self.attach(volume, Access::ReadOnly),
            (_, other) => self.writer(volume).or(other.copied()),
        };
        let Some(host) = host.filter(|&host| self.hosts[host].open_calls() < MAX_OPEN_CALLS) else {
            return;
        };

        let verb = match (is_write, self.rng.chance(self.plan.thin_calls)) {
            (true, true) => Verb::Trim,
            (true, false) => Verb::Write,
            (false, true) => Verb::Status,
            (false, false) => Verb::Read,
        };
        let mut blocks = self.plan.blocks_of(volume);
        blocks.drain(..self.rng.below(blocks.len()));
        blocks.truncate(if self.rng.chance(0.5) { 1 } else { usize::MAX });
        if matches!(verb, Verb::Read | Verb::Write) {
            let extent = blocks[0].extent;
            blocks.retain(|block| block.extent == extent);
        }

        if verb == Verb::Write
            && self.hosts[host].access == Access::Exclusive
            && self.rng.chance(0.1)
        {
            let first_half = self.rng.below(2) as u8;
            return self.start_write_in_halves(host, &blocks, first_half);
        }

        let may_split = self.hosts[host].access == Access::Exclusive
            && blocks.len() == 1
            && verb != Verb::Status;
        let half = (may_split && self.rng.chance(0.4)).then(|| self.rng.below(2) as u8);
        self.start_call(host, Call { verb, blocks, half });
    }
}
