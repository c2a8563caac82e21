//! Takeovers, depositions and releases, and what a closer makes of a lying holder's log.

use std::ops::Range;

use bytes::Bytes;
use stonework_lab_sim::{Action, Setup, Site, World};
use stonework_log::Entry;
use stonework_map::{Certificate, Incarnation, Mark, Petition};
use stonework_segment::{Peers, Segments};
use stonework_task::Session;
use stonework_volume::{Body, Error, History, Holder, Payload, Placed, Request};
use stonework_wire::Priority;

use crate::guest::{BLOCK, Guest, MOMENT};

#[test]
fn a_holder_that_the_steward_deposes_repeats_its_unacknowledged_writes() {
    let mut guest = Guest::new(Setup::default());
    guest.write(0..2 * BLOCK).unwrap();

    guest.world.hold(Site::Append, Vec::new());
    let writes = [0..64 * BLOCK, BLOCK..3 * BLOCK, 100..200].map(|bytes| guest.begin_write(bytes));
    guest.step(Action::Mend);
    guest.step(Action::Reclose);
    guest.step(Action::Go);
    for write in writes {
        guest.finish(write).unwrap();
    }

    let counters = guest.counters();
    assert_eq!((counters.openings, counters.repeated_blocks), (2, 64));
    guest.check_all();
    guest.crash();
    guest.check_all();
}

#[test]
fn a_holder_gets_nothing_more_once_another_has_had_the_volume() {
    let mut guest = Guest::new(Setup::default());
    guest.write(0..BLOCK).unwrap();
    let old = guest.node;

    // The host stays attached, so only the record tells the old holder. The new one has gone again.
    guest.step(Action::Reopen);
    guest.step(Action::Release);
    guest.node = old;
    let (offset, length) = (0, BLOCK);
    assert_eq!(
        guest.call(Request::Read { offset, length }),
        Err(Error::Fenced)
    );
    assert_eq!(guest.write(0..BLOCK), Err(Error::Fenced));

    guest.take_over();
    guest.check_all();
}

#[test]
fn a_released_volume_needs_no_close() {
    let mut guest = Guest::new(Setup::default());
    let write = guest.begin_write(5..70 * BLOCK);
    guest.step(Action::Release);
    guest.finish(write).unwrap();
    assert_eq!(guest.ask(Holder::ending), Some(Error::Closed));
    assert!(guest.world.judge.borrow().latest_record().is_idle());

    guest.take_over();
    assert_eq!(guest.counters().closes, 0);
    guest.check_all();
}

#[test]
fn a_holder_that_ends_fails_what_is_in_progress() {
    let mut guest = Guest::new(Setup::default());
    let (offset, length) = (0, BLOCK);
    let (whole, part) = (guest.new_write(0..BLOCK), guest.new_write(1..2));
    let calls = guest.begin_all(vec![whole, part, Request::Read { offset, length }]);
    guest.ask(|holder| holder.end(Error::Fenced));
    for call in calls {
        assert_eq!(guest.finish(call), Err(Error::Fenced));
    }
}

/// A holder that appends whatever it likes.
struct Liar {
    session: Session,
    segments: Segments,
}

impl Liar {
    fn encrypt(&self, address: u64, data: Bytes) -> Bytes {
        let cipher = self.session.own_cipher();
        cipher
            .encryptor(stonework_map::Grain::Block)
            .apply(address, data)
    }

    async fn append(&self, number: u64, history: History, body: Body, data: &[u8]) {
        let data = match &body {
            Body::Data(runs) => self.encrypt(runs[0].start, data.to_vec().into()),
            _ => Bytes::new(),
        };
        let entry = Entry {
            number,
            kind: body.kind(),
            payload: &[&Payload::head(history, &body), &data],
            drop_through: 0,
        };
        let appender = stonework_log::Appender::new(&self.session, &self.session.volume().log);
        appender.append(entry).await;
    }

    /// Stores one block of this byte under this number, and claims that it is `run`.
    async fn put(&self, number: u64, byte: u8, run: Range<u64>) -> Placed {
        let generation = self.session.volume().generation;
        let (mark, data) = (
            Mark { generation, number },
            vec![self.encrypt(run.start, block_of(byte))],
        );
        let segment = self.segments.put(mark, data, Priority::Guest).await;
        let runs = vec![run];
        Placed { segment, runs }
    }
}

fn block_of(byte: u8) -> Bytes {
    vec![byte; BLOCK as usize].into()
}

fn only(run: Range<u64>) -> Vec<Range<u64>> {
    vec![run]
}

/// A correct guest, which has taken the volume over from a liar.
fn after(setup: Setup, misdeeds: impl AsyncFnOnce(Liar) + 'static) -> Guest {
    let mut world = World::new(setup, 1);
    world.start_lying_host(async |_, session: Session| {
        let (incarnation, after) = (Incarnation(7), session.volume().generation);
        let open = Petition::Open { incarnation, after };
        session.petition(open).await.unwrap();
        let segments = Segments::new(&session, &Peers::new(session.context()));
        misdeeds(Liar { session, segments }).await;
    });
    world.run_for(20 * MOMENT);
    Guest::in_world(world)
}

#[test]
fn a_closer_skips_the_entries_that_no_correct_holder_writes() {
    let mut guest = after(Setup::default(), async |liar| {
        let append = async |number, body, data: &[u8]| {
            liar.append(number, History::default(), body, data).await;
        };
        append(1, Body::Data(only(0..1)), &block_of(1)).await;
        append(2, Body::Write(vec![liar.put(2, 2, 1..2).await]), &[]).await;

        append(3, Body::Data(only(0..2)), &block_of(3)).await;
        append(4, Body::Trim(vec![0..1, 5..257]), &[]).await;
        append(5, Body::Write(vec![liar.put(5, 5, 0..2).await]), &[]).await;
        append(7, Body::Write(vec![liar.put(6, 6, 0..1).await]), &[]).await;
        let mut uncertified = liar.put(8, 8, 0..1).await;
        uncertified.segment.certificate = Certificate::default();
        append(8, Body::Pack(vec![uncertified]), &[]).await;

        append(u64::MAX, Body::Data(only(2..3)), &block_of(9)).await;
    });

    assert_eq!(guest.counters().skipped_entries, 5);
    assert_eq!(guest.read(0..3 * BLOCK), [1, 2, 9].map(block_of).concat());
}

#[test]
fn a_closer_borrows_room_if_a_liar_has_hoarded_the_quota() {
    let setup = Setup {
        quota_parts: 20,
        ..Setup::default()
    };
    let mut guest = after(setup, async |liar| {
        let body = Body::Data(only(0..1));
        liar.append(1, History::default(), body, &block_of(1)).await;
        for number in 2..22 {
            liar.put(number, 0, 0..1).await;
        }
    });
    assert_eq!(guest.read(0..BLOCK), block_of(1));
    assert!(guest.quota_parts() > 20);
}

#[test]
fn a_closer_reports_an_acknowledged_entry_that_is_missing() {
    let missing = |acknowledged_below| {
        let mut guest = after(Setup::default(), async move |liar| {
            let history = History {
                previous: 1,
                previous_notice: 0,
                acknowledged_below,
            };
            liar.append(2, history, Body::Trim(only(0..1)), &[]).await;
        });
        let recorded = guest.world.judge.borrow().latest_record().view.lost_entries;
        assert_eq!(recorded, guest.counters().lost_entries);
        recorded
    };
    assert_eq!((missing(1), missing(2)), (0, 1));
}

#[test]
fn a_closer_reports_no_loss_after_a_correct_holder() {
    let mut guest = Guest::new(Setup::default());
    for round in 0..30 {
        guest.overwrite(0..256, 1, 3 + 7 * round, 8);
        let unfinished = [0..40 * BLOCK, 0..BLOCK].map(|bytes| guest.new_write(bytes));
        guest.begin_all(unfinished.into());
        guest.world.run_for(MOMENT / 1000 * round as u32);
        guest.crash();
        let counters = guest.counters();
        assert_eq!((counters.lost_entries, counters.skipped_entries), (0, 0));
    }
}
