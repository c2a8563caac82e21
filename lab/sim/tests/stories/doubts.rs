//! Every schedule of two writes through a gateway's real [`Doubts`], beside cuts, crashes, errors and a migration.
//!
//! The client is a QEMU with `werror=stop`, which sends a write again until it has read a success. A write that is
//! stored twice could undo another sharer's in between.

use std::collections::{HashSet, VecDeque};

use stonework_nbd::{Client, Doubts, Slot, Verdict};

const MAX_FAULTS: u8 = 2;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Stage {
    Absent,
    InSocket,
    Started,
    Stored,
    /// The reply is queued in the gateway.
    Answered {
        is_done: bool,
    },
    /// The reply is the socket's byte with this number.
    Sent {
        is_done: bool,
        byte: u64,
    },
}

/// A connection, for as long as the gateway has it.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Link {
    slot: Slot,
    /// Whether the client has it too.
    is_up: bool,
    writes: [Stage; 2],
    sent_bytes: u64,
    read_bytes: u64,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    doubts: Doubts,
    client: Client,
    links: Vec<Link>,
    /// How many connections the client keeps.
    connections: usize,
    stores: [u8; 2],
    is_done: [bool; 2],
    faults: u8,
}

type Steps = Vec<(&'static str, World)>;

impl World {
    fn has_hung_up(&self, slot: Slot) -> bool {
        let is_down = |it: &Link| it.slot == slot && !it.is_up;
        !self.client.is_remote() && self.links.iter().any(is_down)
    }

    fn is_pending(&self, write: usize) -> bool {
        let has_it = |it: &Link| it.is_up && it.writes[write] != Stage::Absent;
        !self.is_done[write] && !self.links.iter().any(has_it)
    }

    fn step(&self, steps: &mut Steps, name: &'static str, change: impl FnOnce(&mut Self)) {
        let mut next = self.clone();
        change(&mut next);
        steps.push((name, next));
    }

    fn close(&mut self, index: usize) {
        self.doubts.close(self.links.remove(index).slot);
    }

    fn steps(&self) -> Steps {
        let mut steps = Steps::new();
        let up = self.links.iter().filter(|it| it.is_up).count();
        let verdict = self.doubts.judge(&self.client, |it| self.has_hung_up(it));
        if up < self.connections && verdict == Verdict::Admit {
            self.step(&mut steps, "connect", |it| {
                it.links.push(Link {
                    slot: it.doubts.open(it.client.clone()),
                    is_up: true,
                    writes: [Stage::Absent; 2],
                    sent_bytes: 0,
                    read_bytes: 0,
                });
            });
        }
        // A stopped QEMU that can flush can migrate, and its other host knows nothing of the first copy.
        if self.connections == 1 && up == 1 && self.is_pending(0) {
            self.step(&mut steps, "migrate", |it| {
                (it.stores[0], it.is_done[0]) = (it.stores[0] + 1, true);
            });
        }
        if self.faults < MAX_FAULTS {
            self.step(&mut steps, "crash", |it| {
                let notes = Vec::from_iter((0..4).map(|slot| it.doubts.note(slot).cloned()));
                (it.doubts, it.links) = (Doubts::restore(notes), Vec::new());
                it.faults += 1;
            });
            if let Client::Process(pid) = self.client {
                self.step(&mut steps, "restart the daemon", |it| {
                    it.links.iter_mut().for_each(|link| link.is_up = false);
                    (it.client, it.faults) = (Client::Process(pid + 1), it.faults + 1);
                });
            }
        }
        for index in 0..self.links.len() {
            self.steps_of_link(index, &mut steps);
            (0..2).for_each(|write| self.steps_of_write(index, write, &mut steps));
        }
        steps
    }

    fn steps_of_link(&self, index: usize, steps: &mut Steps) {
        let link = &self.links[index];
        if !link.is_up {
            self.step(steps, "close", |it| it.close(index));
        } else if self.faults < MAX_FAULTS {
            self.step(steps, "cut", |it| {
                (it.links[index].is_up, it.faults) = (false, it.faults + 1);
            });
        }
        self.step(steps, "send replies", |it| {
            let link = &mut it.links[index];
            for stage in &mut link.writes {
                if let Stage::Answered { is_done } = *stage {
                    link.sent_bytes += 1;
                    let byte = link.sent_bytes;
                    *stage = Stage::Sent { is_done, byte };
                }
            }
            it.doubts.handle_all_sent(link.slot, link.sent_bytes);
        });
        // A remote client's host takes bytes that the client never reads.
        let taken_bytes = match self.client.is_remote() {
            true => link.sent_bytes,
            false => link.read_bytes,
        };
        self.step(steps, "ask for a receipt", |it| {
            it.doubts.handle_receipt(link.slot, taken_bytes)
        });
    }

    fn steps_of_write(&self, index: usize, write: usize, steps: &mut Steps) {
        let (link, number) = (&self.links[index], write as u64);
        let slot = link.slot;
        let set = |world: &mut Self, stage| world.links[index].writes[write] = stage;
        let answer = |world: &mut Self, is_done| {
            world.doubts.handle_reply(slot, number);
            set(world, Stage::Answered { is_done });
        };

        match link.writes[write] {
            Stage::Absent if link.is_up && self.is_pending(write) => {
                self.step(steps, "write", |it| set(it, Stage::InSocket));
            }
            Stage::InSocket => match self.doubts.judge_write(slot, |it| self.has_hung_up(it)) {
                Verdict::Admit => self.step(steps, "start", |it| set(it, Stage::Started)),
                Verdict::Wait => {}
                _ => self.step(steps, "hang up", |it| it.close(index)),
            },
            Stage::Started => self.step(steps, "store or drop", |it| {
                if !it.doubts.may_store(slot, number, !self.has_hung_up(slot)) {
                    return it.close(index);
                }
                it.stores[write] += 1;
                set(it, Stage::Stored);
            }),
            Stage::Stored => self.step(steps, "reply", |it| answer(it, true)),
            Stage::Sent { is_done, byte } if link.is_up && byte == link.read_bytes + 1 => {
                self.step(steps, "read", |it| {
                    (it.links[index].read_bytes, it.is_done[write]) = (byte, is_done);
                    set(it, Stage::Absent);
                });
            }
            _ => {}
        }
        if matches!(link.writes[write], Stage::Started | Stage::Stored) && self.faults < MAX_FAULTS
        {
            self.step(steps, "fail", |it| {
                it.faults += 1;
                match it.doubts.may_fail(slot, number) {
                    true => answer(it, false),
                    false => it.close(index),
                }
            });
        }
    }
}

fn no_write_is_stored_twice(client: Client, connections: usize) {
    let first = World {
        doubts: Doubts::default(),
        client,
        links: Vec::new(),
        connections,
        stores: [0; 2],
        // Several connections multiply the schedules, so those have one write.
        is_done: [false, connections > 1],
        faults: 0,
    };
    let mut seen = HashSet::from([first.clone()]);
    let mut queue = VecDeque::from([(first, Vec::new())]);
    let mut outlives_faults = false;
    while let Some((world, path)) = queue.pop_front() {
        let is_once = world.stores.iter().all(|&it| it <= 1);
        assert!(is_once, "a promise is broken: twice: {}", path.join(", "));
        outlives_faults |=
            world.faults == MAX_FAULTS && world.is_done == [true; 2] && !path.contains(&"migrate");

        for (name, next) in world.steps() {
            if seen.insert(next.clone()) {
                queue.push_back((next, [&path[..], &[name]].concat()));
            }
        }
    }
    assert!(outlives_faults, "no schedule has made both writes");
}

#[test]
fn a_guests_write_is_stored_once_in_every_schedule() {
    no_write_is_stored_twice(Client::Guest(1), 1);
}

#[test]
fn a_write_through_a_daemon_that_restarts_is_stored_once() {
    no_write_is_stored_twice(Client::Process(1), 1);
}

#[test]
fn a_write_that_is_repeated_on_a_spare_connection_is_stored_once() {
    no_write_is_stored_twice(Client::Local("tcp".into()), 2);
}

#[test]
fn a_remote_clients_write_is_stored_once_though_no_cut_shows() {
    no_write_is_stored_twice(Client::Remote("tcp".into()), 1);
}

/// The second write is ready to be stored only just before the gateway exits.
#[test]
fn a_gateway_that_stops_cleanly_shuts_nobody_out() {
    let mut doubts = Doubts::default();
    let slot = doubts.open(Client::Process(1));
    assert!(doubts.may_store(slot, 1, true));
    doubts.wind_down(slot);

    assert!(
        doubts.may_store(slot, 1, true),
        "a write that has begun goes on"
    );
    doubts.handle_reply(slot, 1);
    doubts.handle_all_sent(slot, 16);
    doubts.handle_receipt(slot, 16);
    doubts.may_store(slot, 2, true);
    doubts.close(slot);
    assert!(
        doubts.shut_out().next().is_none(),
        "a promise is broken: restart: a clean stop has shut a client out"
    );
}

#[test]
fn a_guest_that_is_shut_out_gives_way_to_a_new_process_and_is_forgotten_when_it_exits() {
    let (old, tcp) = (Client::Guest(1), Client::Local("tcp".into()));
    let mut doubts = Doubts::restore([Some(old.clone())]);
    let verdicts =
        [&old, &Client::Process(1), &tcp, &Client::Guest(2)].map(|it| doubts.judge(it, |_| false));
    assert_eq!(
        verdicts,
        [
            Verdict::ShutOut(0),
            Verdict::ShutOut(0),
            Verdict::ShutOut(0),
            Verdict::Admit
        ]
    );

    assert!(doubts.forget_exited(|_| false).is_empty());
    assert_eq!(doubts.forget_exited(|_| true), [0]);
    assert_eq!(doubts.judge(&tcp, |_| false), Verdict::Admit);
    assert!(
        Doubts::restore([Some(Client::Process(1))])
            .forget_exited(|_| true)
            .is_empty()
    );
}
