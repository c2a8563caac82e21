//! The requests that the liars make of their own accord.
//!
//! A liar is not limited to false responses. Above all, it tries to have old versions committed at
//! a few members, with tags that it has overheard.

use stonework_map::{BlockId, Group, ServerId, Verified, VolumeId};
use stonework_protocol::tag::{Subject, Tag};
use stonework_protocol::wire::{AuthRecords, DigestKey, Request, RequestBody, RequestId};
use stonework_protocol::{Incarnation, IncarnationNotice, Rank, Run, RunVersion, Secret};

use super::LAST_INCARNATION;
use super::peers::forged_volume;
use crate::manager::lying_writer_key;
use crate::network::{Link, Node};
use crate::world::World;

impl World {
    /// One step's worth of mischief, by a lying server or by the lying writer.
    pub fn attack_actively(&mut self) {
        let liars = &mut self.liars;
        if liars.is_silent
            || !liars.rng.chance(
                liars
                    .profile
                    .active_attacks
                    .max(self.plan.lying_writes * 4.0),
            )
        {
            return;
        }
        let mut requesters: Vec<Node> = liars.servers.iter().copied().map(Node::Server).collect();
        requesters.extend((!self.checker.lies.is_empty()).then_some(Node::LyingWriter));
        let Some(&requester) = liars.rng.pick_any(&requesters) else {
            return;
        };
        let open: Vec<_> = self
            .message_log
            .attempts
            .iter()
            .filter(|it| self.message_log.secret(it.secret_hash).is_some())
            .collect();
        let version = match liars.rng.below(10) {
            0 => liars.rng.pick_late(&self.message_log.attempts),
            1..4 => open.iter().copied().max_by_key(|version| version.rank),
            _ => liars.rng.pick_late(&open).copied(),
        };
        let (version, kind, share) = (
            version.cloned(),
            liars.rng.below(10),
            liars.rng.pick(&[0.2, 0.2, 0.5, 1.0]),
        );
        let block = version.as_ref().map_or_else(
            || liars.rng.pick(&self.plan.blocks),
            |version| version.first,
        );
        let id = self.manager.group_of(block).id;
        let is_in_reach = |group: &&Verified<Group>| {
            group.id == id && liars.first_epochs.get(&id) <= Some(&group.epoch)
        };
        let revisions: Vec<_> = self
            .manager
            .groups
            .iter()
            .filter(is_in_reach)
            .cloned()
            .collect();
        let group = liars
            .rng
            .pick_late(&revisions)
            .expect("the newest record is in reach")
            .clone();
        for shard in &group.members {
            let member = shard.endpoint.server;
            if self.liars.includes(Node::Server(member)) || !self.liars.rng.chance(share) {
                continue;
            }
            let body = match (kind, version.clone()) {
                (0..6, Some(version)) => {
                    let is_picky = self.liars.rng.chance(0.8);
                    self.commit_with_tags(version, &group, member, is_picky)
                }
                (6..8, Some(version)) => RequestBody::Vouch {
                    secret: self.best_secret(&version),
                    version,
                },
                _ => self.forbidden_request(requester, &group, block, shard.position),
            };
            self.ask_as_liar(requester, member, &group, block.extent.volume, body);
        }
    }

    pub fn ask_as_liar(
        &mut self,
        requester: Node,
        member: ServerId,
        group: &Group,
        volume: VolumeId,
        body: RequestBody,
    ) {
        self.liars.last_task += 1;
        let (link, grant) = match requester {
            Node::Server(liar) => (self.server(liar).link(), None),
            _ => (
                Link {
                    node: requester,
                    life: 0,
                },
                self.lying_credentials_for(volume)
                    .map(|credentials| credentials.grant.id),
            ),
        };
        let id = RequestId {
            task: self.liars.last_task,
            step: 0,
        };
        self.send_request(
            link,
            member,
            Request {
                id,
                group: group.id,
                epoch: group.epoch,
                grant,
                body,
            },
        );
    }

    fn best_secret(&self, version: &RunVersion) -> Secret {
        self.message_log
            .secret(version.secret_hash)
            .unwrap_or(Secret([0; 16]))
    }

    /// Makes a Commit with the liars' own tags, and the latest tag that each member gave for the
    /// version, even an outdated one. Unless the liar is picky, it adds tags that are repeated,
    /// forged, or of another epoch.
    pub fn commit_with_tags(
        &mut self,
        version: RunVersion,
        group: &Group,
        member: ServerId,
        is_picky: bool,
    ) -> RequestBody {
        let place = group.position_of(member).map_or(0, usize::from);
        let given = self
            .message_log
            .tags
            .get(&version.secret_hash)
            .into_iter()
            .flatten()
            .rev();
        let given =
            given.filter(|tags| !is_picky || tags.version == version && tags.epoch == group.epoch);
        let mut tags: Vec<Tag> = Vec::new();
        for given in given {
            if !is_picky || tags.iter().all(|tag| tag.from != given.from) {
                tags.push(Tag {
                    from: given.from,
                    start: given.start,
                    mac: given.macs[place],
                });
            }
        }
        let subject = Subject::new(group.id, group.epoch, &version);
        let shard = group.shards().find(|shard| shard.endpoint.server == member);
        let key = shard.map_or_else(
            || self.manager.key_of(member).public(),
            |shard| shard.endpoint.key,
        );
        for liar in self.liars.servers.clone() {
            if let Some(from) = group.position_of(liar) {
                let start = self
                    .start_on_record(member, group, from)
                    .unwrap_or_default();
                tags.push(Tag {
                    from,
                    start,
                    mac: self
                        .liars
                        .mac(self.manager.key_of(liar), key, &subject, start),
                });
            }
        }
        if !is_picky {
            // A forgery names the start on record, so that only its MAC gives it away.
            let mut forged = |from| Tag {
                from,
                start: self
                    .start_on_record(member, group, from)
                    .unwrap_or_default(),
                mac: [7; 16],
            };
            let fillers = [
                forged(0),
                forged(200),
                tags.last().copied().unwrap_or(forged(1)),
            ];
            let filler = self.liars.rng.pick(&fillers);
            tags.resize(group.members.len(), filler);
        }
        RequestBody::Commit {
            secret: self.best_secret(&version),
            version,
            tags,
        }
    }

    /// Something that the requester has no right to, or that makes no sense.
    fn forbidden_request(
        &mut self,
        requester: Node,
        group: &Verified<Group>,
        real: BlockId,
        position: u8,
    ) -> RequestBody {
        let (rng, volume) = (
            &mut self.liars.rng,
            self.manager.newest_volume(real.extent.volume),
        );
        let block = rng.pick(&[
            real,
            real,
            BlockId {
                index: 1024,
                ..real
            },
            BlockId {
                index: u16::MAX,
                ..real
            },
        ]);
        let incarnation = rng.pick(&[Incarnation::default(), Incarnation(2), LAST_INCARNATION]);
        let notice = match requester {
            Node::Server(liar) if rng.chance(0.8) => {
                IncarnationNotice::new(self.manager.key_of(liar), group.id, incarnation)
            }
            _ => IncarnationNotice {
                incarnation,
                ..IncarnationNotice::default()
            },
        };
        let (secret, invented) = (Secret([0; 16]), &self.liars.invented);
        let rank = Rank {
            generation: volume.generation,
            timestamp: 1 << 60,
        };
        let version = RunVersion {
            first: block,
            rank,
            secret_hash: secret.hash(),
            digests: invented.digests.clone(),
        };
        match rng.below(9) {
            0 | 1 if requester != Node::LyingWriter => RequestBody::Prepare {
                version,
                pieces: invented.pieces[usize::from(position)].clone().into(),
                endorsements: Vec::new(),
            },
            0..3 => RequestBody::Vouch { version, secret },
            3 if rng.chance(0.5) => RequestBody::AnnounceIncarnation { notice },
            3 => RequestBody::ListPending {
                volume: volume.id,
                group_revision: rng.pick(&[0, u64::MAX]),
            },
            4 => RequestBody::ListDigests {
                notice,
                from: DigestKey::default(),
                is_routine: false,
            },
            5 => RequestBody::ListVersions {
                notice,
                extent: block.extent,
            },
            6 => RequestBody::Read {
                run: Run {
                    first: block,
                    count: rng.pick(&[0, 1, u16::MAX]),
                },
                with_pieces: true,
            },
            7 => RequestBody::Fetch {
                extent: block.extent,
                wanted: version.versions().map(|it| (block.index, it.1)).collect(),
            },
            _ => {
                let forger = if let Node::Server(liar) = requester {
                    self.manager.key_of(liar)
                } else {
                    lying_writer_key()
                };
                let old = rng.pick(&self.manager.volumes).signed().clone();
                let volume = rng.pick(&[old, forged_volume(volume, forger)]);
                let victim = rng.pick_any(&self.hosts).filter(|_| rng.chance(0.5));
                let grant = victim.map(|host| host.attachment.credentials().grant.signed().clone());
                RequestBody::Authorize(Box::new(AuthRecords {
                    group: group.signed().clone(),
                    volume: Some(volume),
                    grant,
                }))
            }
        }
    }
}
