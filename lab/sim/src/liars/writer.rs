//! The lying client.
//!
//! It prepares flawed writes under any grant that it has ever had. It tells the lying servers its
//! secrets, and leaves the commits to them.

use stonework_lab_history::{Action, NEVER, Value};
use stonework_map::{Access, BlockId, Credentials, Generation, Grant, GrantId, Position, VolumeId};
use stonework_protocol::wire::{AuthRecords, RequestBody};
use stonework_protocol::{Positions, Rank, RunVersion, Secret};
use stonework_seal::Layout;

use crate::checks::HistoryEntry;
use crate::contents;
use crate::manager::{lying_writer_key, sign};
use crate::network::Node;
use crate::plan::{BLOCK_BYTES, VOLUME};
use crate::world::World;

/// What is wrong with a write.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flaws {
    /// These get the fragment of another block, under its true hash.
    pub mixed: Positions,
    /// These have a hash that is of no fragment at all.
    pub invalid: Positions,
    /// These get nothing.
    pub skipped: Positions,
}

impl World {
    /// In a story, it shares the first generation.
    pub fn lying_credentials(&self) -> Credentials {
        let client = lying_writer_key().public();
        let (access, generation) = (Access::Shared, Generation(1));
        let grant = sign(Grant {
            id: GrantId(1),
            client,
            volume: VOLUME,
            access,
            generation,
            is_steward: false,
            attachment: None,
        });
        Credentials {
            volume: self.manager.volumes[0].clone(),
            grant,
            groups: vec![self.manager.group().clone()],
        }
    }

    /// The last that it was given, whether or not that is still good.
    pub fn lying_credentials_for(&self, volume: VolumeId) -> Option<Credentials> {
        if self.plan.is_story {
            Some(self.lying_credentials())
        } else {
            self.volume_states[&volume].lying_credentials.clone()
        }
    }

    pub fn show_lying_credentials(&mut self, block: BlockId) {
        let Some(Credentials { volume, grant, .. }) =
            self.lying_credentials_for(block.extent.volume)
        else {
            return;
        };
        let (group, volume) = (
            self.manager.group_of(block).clone(),
            Some(volume.signed().clone()),
        );
        let auth_records = AuthRecords {
            group: group.signed().clone(),
            volume,
            grant: Some(grant.signed().clone()),
        };
        for shard in &group.members {
            let show = RequestBody::Authorize(Box::new(auth_records.clone()));
            self.ask_as_liar(
                Node::LyingWriter,
                shard.endpoint.server,
                &group,
                block.extent.volume,
                show,
            );
        }
    }

    pub fn draw_lying_write(&mut self) {
        let (code, now_ns) = (self.plan.code, self.clock(0).wall_ns);
        let block = self.liars.rng.pick(&self.plan.blocks);
        let Some(Credentials { grant, .. }) = self.renew_lying_credentials(block.extent.volume)
        else {
            return;
        };
        let newest = self.manager.newest_volume(block.extent.volume);
        let own = match newest.spares(&grant) {
            true => newest.generation.0,
            false => grant.generation.0,
        };
        let rng = &mut self.liars.rng;
        let mut some = |most: usize| {
            let count = if rng.chance(0.5) {
                rng.below(most + 1)
            } else {
                0
            };
            rng.shuffled(0..code.width() as Position)
                .into_iter()
                .take(count)
                .collect()
        };
        let most = 2 * code.faults() + 1;
        let flaws = Flaws {
            mixed: some(most),
            invalid: some(most),
            skipped: some(code.faults()),
        };
        let newest = self
            .message_log
            .versions(block)
            .map(|version| version.rank.timestamp)
            .max()
            .unwrap_or(0);
        let next = newest.saturating_add(1);
        // The largest step that the members may accept, if they have accepted the earlier ones.
        let timestamps = self.message_log.versions(block).map(|it| it.rank.timestamp);
        let step = timestamps
            .filter(|&timestamp| timestamp < u64::MAX / 4 * 3)
            .fold(Rank::MAX_FREE_TIMESTAMP, u64::max)
            + Rank::MAX_TIMESTAMP_STEP;
        let timestamp = rng.pick(&[
            step,
            step,
            now_ns,
            next,
            next,
            next,
            newest,
            0,
            1,
            u64::MAX - 1,
            u64::MAX,
        ]);
        let generation = Generation(if rng.chance(0.9) {
            own
        } else {
            rng.pick(&[own - 1, own + 1, u32::MAX])
        });
        self.lying_write(
            block,
            Rank {
                generation,
                timestamp,
            },
            flaws,
        );
    }

    /// Sends round one. Returns the version, and the number of the block whose fingerprints it
    /// sealed.
    pub fn lying_write(&mut self, block: BlockId, rank: Rank, flaws: Flaws) -> (RunVersion, u64) {
        let layout = Layout::new(self.plan.code, BLOCK_BYTES)
            .expect("the block size is one of those offered");
        let number = self.checker.take_numbers(2);
        let (sealed, other) = (
            contents::block(number),
            layout.encode(&contents::block(number + 1)),
        );
        let mut fragments = layout.encode(&sealed);
        flaws
            .mixed
            .iter()
            .for_each(|at| fragments[usize::from(at)].clone_from(&other[usize::from(at)]));
        let mut hashes = layout.hashes(&fragments);
        flaws
            .invalid
            .iter()
            .for_each(|at| hashes[usize::from(at)] = self.liars.rng.bytes());
        let seal = layout.seal(&hashes, &sealed);
        let secret = Secret(self.liars.rng.bytes());
        let version = RunVersion {
            first: block,
            rank,
            secret_hash: secret.hash(),
            digests: vec![layout.digest(&seal)],
        };

        let grant = self
            .lying_credentials_for(block.extent.volume)
            .expect("it writes only once it has had a pass")
            .grant;
        let group = self.manager.group_of(block).clone();
        self.show_lying_credentials(block);
        self.note(|_| format!("the lying writer writes number {number}: {flaws:?}"));
        for (shard, fragment) in group.members.iter().zip(fragments) {
            let (member, pieces) = (
                shard.endpoint.server,
                [&seal[..], &fragment].concat().into(),
            );
            self.message_log
                .note_prepare(self.plan.code, &version, shard.position, &pieces);
            if !flaws.skipped.contains(shard.position) {
                let prepare = RequestBody::Prepare {
                    version: version.clone(),
                    pieces,
                    endorsements: Vec::new(),
                };
                self.ask_as_liar(
                    Node::LyingWriter,
                    member,
                    &group,
                    block.extent.volume,
                    prepare,
                );
            }
        }
        self.message_log
            .note_secret(self.plan.code, &version, secret);
        self.checker.lies.insert(number);
        // Without the right to write, it explains nothing that anybody reads.
        if grant.access.may_write() {
            // With a low timestamp, this write may be ordered before one that has already ended,
            // and a read that is still in progress may yet return it. So in the history it begins
            // with the oldest call in progress.
            let oldest_call = self
                .hosts
                .iter()
                .filter_map(|host| host.oldest_call(block))
                .min();
            let (invoked, action) = (
                oldest_call.unwrap_or(self.checker.tick()),
                Action::Attempt(Value::Written(number)),
            );
            let (halves, host) = (0..2, usize::MAX);
            let entry = HistoryEntry {
                block,
                halves,
                host,
                is_exclusive: false,
                invoked,
                ended: NEVER,
                ended_for_host: NEVER,
                action,
            };
            if rank.generation <= grant.generation {
                self.checker.history.push(entry);
            } else {
                let write = (Grant::clone(&grant), rank.generation, entry);
                self.checker.writes_if_spared.push(write);
            }
        }
        (version, number)
    }
}
