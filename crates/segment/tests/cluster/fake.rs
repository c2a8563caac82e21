//! Fake servers on a simulated clock, each of which can be told to misbehave.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::*;
use stonework_seal::{Column, PartImage, SealedSegment, prove};
use stonework_segment::{Blocks, Peers, Segments};
use stonework_task::{Driver, Session, Task, Time, Unavailable};
use stonework_wire::{Body, Priority, Refusal, Reply, Request, Response};

pub const GROUP: GroupId = GroupId(1);
pub const ROUND_TRIP: Duration = Duration::from_micros(300);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Silent,
    Busy,
    Forgets,
    /// It changes a bit of the leaves, or of a receipt's signature.
    FlipsPayload,
    FlipsProof,
    Truncates,
    /// It serves another part's leaves with their true proof.
    ServesAnotherPart,
    ClaimsSubstitute,
    AnswersNonsense,
}

/// Gives the time that a request takes.
type Delay = dyn FnMut(Time, &mut ChaCha8Rng) -> Duration;

pub struct Server {
    key: NodeKey,
    pub fault: Option<Fault>,
    pub delay: Box<Delay>,
    pub parts: BTreeMap<(SegmentId, u8), PartImage>,
    pub requests: usize,
    /// The same without copies.
    pub request_ids: BTreeSet<u64>,
}

pub struct Cluster {
    pub driver: Driver,
    pub segments: Segments,
    pub volume: Volume,
    pub groups: Vec<Group>,
    /// The members in order, and one spare.
    pub servers: Vec<Server>,
    random: ChaCha8Rng,
    /// By their time of arrival, and then in order.
    responses: BTreeMap<(Time, usize), (ServerId, Response)>,
}

fn manager() -> NodeKey {
    NodeKey::from_seed([0; 32])
}

fn seat(index: usize, server: &Server, since: Epoch) -> Seat {
    let endpoint = Endpoint {
        server: ServerId(index as _),
        key: server.key.public(),
        address: String::new(),
    };
    Seat { endpoint, since }
}

pub fn credentials(volume: &Volume, groups: &[Group]) -> Credentials {
    let sign = |group: &Group| Signed::new(group.clone(), &manager());
    let signed = SignedCredentials {
        volume: Signed::new(volume.clone(), &manager()),
        groups: groups.iter().map(sign).collect(),
        endpoints: Vec::new(),
        demands: Demands::default(),
        grant: None,
        keys: Vec::new(),
    };
    signed.verify(&manager().public()).unwrap()
}

pub fn mark(number: u64) -> Mark {
    Mark {
        generation: Generation(1),
        number,
    }
}

pub fn blocks(count: usize) -> Bytes {
    let mut data = vec![0; count * BLOCK_BYTES];
    ChaCha8Rng::seed_from_u64(count as u64).fill(&mut data[..]);
    data.into()
}

impl Cluster {
    pub fn new(code: Code) -> Self {
        let server = |index| Server {
            key: NodeKey::from_seed([index as u8 + 1; 32]),
            fault: None,
            delay: Box::new(|_, random| ROUND_TRIP.mul_f64(random.random_range(0.85..1.15))),
            parts: BTreeMap::new(),
            requests: 0,
            request_ids: BTreeSet::new(),
        };
        let servers: Vec<_> = (0..=code.width()).map(server).collect();
        let groups = vec![Group {
            id: GROUP,
            revision: 1,
            epoch: Epoch(1),
            code,
            members: (0..code.width())
                .map(|at| seat(at, &servers[at], Epoch(1)))
                .collect(),
            abandoned: Vec::new(),
            former: None,
        }];
        let log_seat = |at: usize| LogSeat {
            server: ServerId(at as _),
            start: Start(1),
        };
        let volume = Volume {
            id: VolumeId(1),
            revision: 1,
            size_bytes: 1 << 30,
            block_bytes: 4096,
            code,
            limits: Limits::default(),
            generation: Generation(1),
            user: None,
            last_writer: Incarnation(0),
            log: Log {
                id: LogId(1),
                members: (0..code.log().width()).map(log_seat).collect(),
                quota_bytes: 0,
                is_fenced: false,
                lost_members: Default::default(),
                reseating: Default::default(),
                sharing: None,
            },
            mark: mark(0),
            view: View::default(),
            pins: Vec::new(),
            shares: vec![Share {
                group: GROUP,
                epoch: Epoch(1),
                quota_parts: 100,
                pinned: Default::default(),
            }],
            ancestry: Default::default(),
            is_deleted: false,
            trashed_at_seconds: None,
            grants: Default::default(),
            name: "v".into(),
            keys: Vec::new(),
        };

        let driver = Driver::new(manager().public(), [1; 32]);
        let session = Session::new(driver.context(), credentials(&volume, &groups));
        Self {
            segments: Segments::new(&session, &Peers::new(driver.context())),
            driver,
            volume,
            groups,
            servers,
            random: ChaCha8Rng::seed_from_u64(1),
            responses: BTreeMap::new(),
        }
    }

    pub fn now(&self) -> Time {
        self.driver.context().now()
    }

    /// Gives the session the records as they now are.
    pub fn publish(&mut self) {
        self.volume.revision += 1;
        (self.segments.session()).update(credentials(&self.volume, &self.groups));
    }

    /// Gives a member's seat to the spare server.
    pub fn replace(&mut self, position: usize) {
        let (group, spare) = (&mut self.groups[0], self.servers.len() - 1);
        (group.revision, group.epoch) = (2, Epoch(2));
        let joiner = seat(spare, &self.servers[spare], group.epoch);
        group.former = Some(Former {
            position: position as Position,
            seat: std::mem::replace(&mut group.members[position], joiner),
        });
        self.publish();
    }

    /// The first member of a column.
    pub fn holder(&mut self, line: &Line, column: u8) -> &mut Server {
        &mut self.servers[usize::from(line.segment.position_of(column, self.volume.code))]
    }

    pub fn requests(&self) -> usize {
        self.servers.iter().map(|server| server.requests).sum()
    }

    pub fn accusations(&self) -> Vec<(usize, Misbehaviour)> {
        let all = std::iter::from_fn(|| self.driver.poll_accusation());
        all.map(|accusation| match accusation.suspect {
            Suspect::Server(server) => (server.0 as usize, accusation.misbehaviour),
            other => panic!("{other:?} is accused"),
        })
        .collect()
    }

    pub fn start_put(&self, number: u64, count: usize) -> Task<Certified> {
        let put = (self.segments).put(mark(number), vec![blocks(count)], Priority::Guest);
        self.driver.context().spawn(put)
    }

    /// Stores [`blocks`] of this count.
    pub fn put(&mut self, count: usize) -> Line {
        let put = self.start_put(1, count);
        self.finish(put).line
    }

    /// Gives each member its column, if it passes the member's check.
    pub fn plant(&mut self, line: &Line, sealed: &SealedSegment) {
        for (at, column) in (0..).zip(&sealed.columns) {
            self.holder(line, at)
                .store(line.segment, line.shape, at, column);
        }
    }

    pub fn read(&mut self, line: Line, blocks: &[u16]) -> Result<Blocks, Unavailable> {
        let (segments, blocks) = (self.segments.clone(), blocks.to_vec());
        self.run(async move { segments.read(&line, &blocks, Priority::Guest).await })
    }

    pub fn rebuild(&mut self, line: Line, part: u8, column: u8) -> Result<PartImage, Unavailable> {
        let segments = self.segments.clone();
        self.run(async move { segments.rebuild(&line, part, column).await })
    }

    pub fn run<T: 'static>(&mut self, future: impl Future<Output = T> + 'static) -> T {
        let task = self.driver.context().spawn(future);
        self.finish(task)
    }

    pub fn wait(&mut self, duration: Duration) {
        self.run(self.driver.context().sleep(duration));
    }

    pub fn finish<T>(&mut self, task: Task<T>) -> T {
        loop {
            self.driver.run();
            while let Some((server, request)) = self.driver.poll_request() {
                self.serve(server, request);
            }
            if task.is_finished() {
                return task.now_or_never().unwrap();
            }

            let arrival = self.responses.first_key_value().map(|(&(due, _), _)| due);
            let now = arrival.into_iter().chain(self.driver.poll_timeout()).min();
            let now = now
                .filter(|now| now.as_secs() < 3600)
                .expect("the task is stuck");
            self.driver.set_time(now);
            if arrival == Some(now) {
                let (_, (server, response)) = self.responses.pop_first().unwrap();
                self.driver.handle_response(server, response);
            }
        }
    }

    fn serve(&mut self, id: ServerId, request: Request) {
        let (now, order, group) = (self.now(), self.requests(), &self.groups[0]);
        let server = &mut self.servers[id.0 as usize];
        server.requests += 1;
        server.request_ids.insert(request.id);
        if server.fault == Some(Fault::Silent) || self.driver.context().is_down(id) {
            return;
        }

        let seat = group.sources().find(|(_, seat)| seat.endpoint.server == id);
        let (result, payload) = match server.answer(seat.unwrap(), &request) {
            Ok((reply, payload)) => (Ok(reply), payload),
            Err(refusal) => (Err(refusal), Bytes::new()),
        };
        let arrival = now + (server.delay)(now, &mut self.random);
        let response = Response {
            id: request.id,
            result,
            payload,
        };
        self.responses.insert((arrival, order), (id, response));
    }
}

impl Server {
    fn store(
        &mut self,
        segment: SegmentId,
        shape: Shape,
        at: u8,
        column: &Column,
    ) -> Option<Digest> {
        let checked = column.check(&segment.name(), shape, at).ok()?;
        let images = (0..).zip(checked.parts);
        (self.parts).extend(images.map(|(part, image)| ((segment, part), image)));
        Some(checked.descriptor)
    }

    fn answer(
        &mut self,
        (position, seat): (Position, &Seat),
        request: &Request,
    ) -> Result<(Reply, Bytes), Refusal> {
        let (segment, part, rows) = match (&request.body, self.fault) {
            (_, Some(Fault::Busy)) => return Err(Refusal::Busy),
            (_, Some(Fault::Forgets)) => return Err(Refusal::Missing),
            (_, Some(Fault::AnswersNonsense)) => return Ok((Reply::Done, Bytes::new())),
            (
                &Body::Get {
                    segment,
                    part,
                    rows,
                },
                _,
            ) => (segment, part, Some(rows)),
            (&Body::GetPart { segment, part }, _) => (segment, part, None),
            (
                &Body::Put {
                    segment,
                    shape,
                    ref evidence,
                    ..
                },
                fault,
            ) => {
                let column = Column {
                    evidence: evidence.clone(),
                    leaves: request.payload.clone(),
                };
                let at = segment.column_at(position, shape.code());
                let descriptor = self.store(segment, shape, at, &column).unwrap();
                let statement = Statement::Receipt {
                    segment,
                    descriptor,
                    shape,
                };
                let mut signature = statement.sign(&self.key, position, seat.since);
                signature.signature[0] ^= u8::from(fault == Some(Fault::FlipsPayload));
                return Ok((
                    Reply::Receipt {
                        descriptor,
                        signature,
                    },
                    Bytes::new(),
                ));
            }
            (body, _) => panic!("{body:?} is not for a segment"),
        };

        let part = part ^ u8::from(self.fault == Some(Fault::ServesAnotherPart));
        let image = self.parts.get(&(segment, part)).ok_or(Refusal::Missing)?;
        let (mut proof, mut leaves) = match rows {
            None => (image.proof.to_vec(), image.leaves.to_vec()),
            Some(rows) => {
                let leaf = |row| &image.leaves[usize::from(row) * BLOCK_BYTES..][..BLOCK_BYTES];
                let proof = prove(&image.proof, rows).ok_or(Refusal::Invalid)?;
                (
                    proof.to_vec(),
                    rows.iter().map(leaf).collect::<Vec<_>>().concat(),
                )
            }
        };
        match self.fault {
            Some(Fault::FlipsPayload) => leaves[100] ^= 1,
            Some(Fault::FlipsProof) => proof[100] ^= 1,
            Some(Fault::Truncates) => leaves.truncate(100),
            Some(Fault::ClaimsSubstitute) if rows.is_some() => proof.truncate(33),
            Some(Fault::ClaimsSubstitute) => return Err(Refusal::Missing),
            _ => {}
        }
        Ok((
            Reply::Leaves {
                open_log: None,
                proof: proof.into(),
            },
            leaves.into(),
        ))
    }
}
