//! Seeds in which rounds end with bare quorums.
//!
//! A quorum that is too small shows only if two rounds have few correct members in common, and a
//! random network almost never brings that about. So these seeds line the servers up, with the liars
//! first. A round that stores something misses some at the back of the line, and a round that asks
//! for it misses some at the front. How many it misses is drawn from none to all, so no schedule
//! depends on the size of a quorum.
//!
//! Each seed draws one *kind* of run from [`KINDS`], which draws its own steps.

mod groups;
mod logs;
mod records;
mod registers;
mod segments;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::Code;

use crate::scripts::{pick, weather};
use crate::{Action, HoldId, Lie, NodeId, Setup, Site, Story, Violation, World};

/// The seeds from this one on have bare quorums.
pub const FIRST_BARE_SEED: u64 = 1_000_000_000_000_000_000;

const KINDS: &[fn(&mut Run)] = &[
    logs::close_after_writes,
    logs::close_without_lost_members,
    logs::close_after_an_old_disk,
    logs::change_seats_under_writes,
    logs::lie_after_a_slip,
    logs::reopen_under_a_write,
    logs::go_on_after_being_deposed,
    records::restore_between_records,
    records::restore_twice_after_a_commit,
    groups::race_for_seats,
    segments::replace_among_writes,
    segments::replace_by_a_liar,
    segments::commit_as_a_member_leaves,
    segments::overtake_a_commit,
    segments::commit_as_a_liar,
    segments::inherit_an_index,
    registers::read_after_writes,
    registers::read_during_a_write,
    registers::close_after_a_write_back,
    registers::collect_under_a_round,
    registers::close_under_a_write,
    registers::go_on_in_a_closed_log,
    registers::share_with_a_liar,
    registers::write_after_a_leap,
    registers::survive_a_sharer,
];

pub(crate) fn play(seed: u64) -> Result<(), Violation> {
    let mut run = Run::new(seed);
    KINDS[(seed % KINDS.len() as u64) as usize](&mut run);
    run.story.world.finish()
}

/// A story whose details are drawn. Half of the servers are the group, and the others are spare.
struct Run {
    story: Story,
    rng: ChaCha8Rng,
    /// The line of the half that has the log, in sixths of f servers.
    line: Vec<Vec<u32>>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let code = match rng.random_ratio(1, 8) {
            true => "8+4".parse().expect("it is a code"),
            false => Code::default(),
        };
        let setup = Setup {
            code,
            spare_servers: code.width(),
            ..Story::setup()
        };
        let mut world = World::new(setup, seed);
        world.set_weather(weather(false, &mut rng));
        let (story, line) = (Story { world }, Vec::new());
        let mut run = Self { story, rng, line };
        run.line_up(Vec::from_iter(0..code.width() as u32));
        run
    }

    fn line_up(&mut self, mut servers: Vec<u32>) {
        servers.shuffle(&mut self.rng);
        self.line = servers.chunks(servers.len() / 6).map(Vec::from).collect();
        self.story.place_logs_on(servers);
    }

    /// Puts the logs on the spare servers, which hear of the volume through nothing else.
    fn keep_logs_from_the_group(&mut self) {
        self.line_up(self.other_half());
    }

    fn all(&self) -> Vec<u32> {
        self.story.world.server_ids().map(|it| it.0).collect()
    }

    fn all_but(&self, servers: &[u32]) -> Vec<u32> {
        let mut rest = self.all();
        rest.retain(|it| !servers.contains(it));
        rest
    }

    fn other_half(&self) -> Vec<u32> {
        self.all_but(&self.line.concat())
    }

    fn pick<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        pick(&mut self.rng, choices)
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.rng.random_ratio(1, count)
    }

    /// How many sixths a round misses. With many it cannot end, which is the less telling case.
    fn missed(&mut self) -> usize {
        self.pick([0, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5, 6])
    }

    /// Some servers at the back of the line.
    fn back(&mut self) -> Vec<u32> {
        let count = self.missed();
        self.line[6 - count..].concat()
    }

    /// Some servers at the front of the line, behind the liars.
    fn front(&mut self) -> Vec<u32> {
        let count = self.missed().min(5);
        self.line[1..=count].concat()
    }

    /// Some servers anywhere in the line.
    fn some(&mut self) -> Vec<u32> {
        let count = self.missed();
        self.sixths(count)
    }

    fn sixths(&mut self, count: usize) -> Vec<u32> {
        let sixths = self.line.choose_multiple(&mut self.rng, count);
        sixths.flatten().copied().collect()
    }

    /// The first sixth begins to lie, or changes its lie.
    fn corrupt(&mut self) {
        let any = self.pick(Lie::ALL);
        let lie = self.pick([Lie::Deny, any]);
        self.corrupt_with(lie);
    }

    fn corrupt_with(&mut self, lie: Lie) {
        for server in self.line[0].clone() {
            self.story.corrupt(server, lie);
        }
    }

    /// Half of the time, only the liars and these servers can be reached of the line.
    fn maybe_isolate(&mut self, servers: Vec<u32>) {
        let reached = [servers, self.line[0].clone(), self.other_half()].concat();
        let unreached = self.one_in(2).then(|| self.all_but(&reached));
        self.story.cut_off(unreached.unwrap_or_default());
    }

    fn maybe(&mut self, action: Action) {
        if self.one_in(2) {
            self.story.step(action);
        }
    }

    /// Lets more time pass than anybody waits for the servers beyond a quorum, or before collecting.
    fn outwait(&mut self) {
        self.story.wait(3);
    }

    /// Begins any change of the first blocks.
    fn change(&mut self, host: NodeId) {
        match self.rng.random_range(0..8) {
            0 => self.story.write_large(host),
            1 => self.story.trim(host, 0),
            2 => self.story.write(host, 1),
            3 => {
                let sectors = self.story.world.hot_sectors();
                self.story.patch(host, sectors)
            }
            _ => self.story.write(host, 0),
        };
    }

    /// Like [`Story::delay`], for steps that draw.
    fn delay(&mut self, site: Site, servers: Vec<u32>, steps: impl FnOnce(&mut Self)) -> HoldId {
        let hold = self.story.hold(site, servers);
        steps(self);
        self.story.world.network.let_new_ones_pass(hold);
        hold
    }

    /// From now on the host's messages of this site miss the servers that `draw` gives.
    fn miss(
        &mut self,
        host: impl Into<Option<NodeId>>,
        site: Site,
        draw: fn(&mut Self) -> Vec<u32>,
    ) -> HoldId {
        let servers = draw(self);
        self.story.hold_for(host, site, servers)
    }
}
