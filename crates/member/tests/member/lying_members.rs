//! Open bugs: what a lying member can still do to a correct client.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use stonework_log::SharedLog;
use stonework_map::*;
use stonework_seal::{PartImage, lies, prove};
use stonework_segment::{Peers, Segments};
use stonework_wire::{Priority, Refusal, Reply, Response, Sectors};

use crate::heap;
use crate::lying_writer::{false_receipt, offer};
use crate::rig::*;

const A_WHILE: Duration = Duration::from_secs(60);

fn new_reader(rig: &Rig) -> Segments {
    Segments::new(&rig.session, &Peers::new(rig.session.context()))
}

fn read_first_block(rig: &mut Rig, reader: Segments, line: Line) -> Option<Bytes> {
    let task = rig.spawn(async move { reader.read(&line, &[0], Priority::Guest).await });
    Some(rig.finish(task).ok()?.data.concat().into())
}

fn holder_of_first_block(line: Line) -> usize {
    line.segment.position_of(0, line.shape.code()).into()
}

#[test]
fn a_member_that_serves_false_leaves_under_a_false_label_is_named() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 1, &ALL);
    rig.commit(2, &[&segment], &[]);
    let (reader, line) = (new_reader(&rig), segment.line);
    let truth = read_first_block(&mut rig, reader.clone(), line).unwrap();

    let liar = holder_of_first_block(line);
    rig.servers[liar].lie = Some(|response| {
        if let Ok(Reply::Leaves { proof, .. }) = &mut response.result {
            let mut relabelled = proof.to_vec();
            relabelled[2] ^= 1;
            *proof = relabelled.into();
            response.payload = vec![0x66; response.payload.len()].into();
        }
    });
    for _ in 0..1000 {
        assert!(read_first_block(&mut rig, reader.clone(), line).unwrap() == truth);
    }
    let liar = Suspect::Server(ServerId(liar as u32));
    let is_named = rig.accusations.iter().any(|it| it.suspect == liar);
    assert!(is_named, "the liar is not named");
}

#[test]
fn a_member_that_pads_its_tags_takes_little_of_a_sharers_memory() {
    const WRITES: u64 = 8;
    let (mut rig, grant) = crate::shared::rig_with_shared_log();
    rig.servers[0].lie = Some(|response| {
        if let Ok(Reply::Tags(tags)) = &mut response.result {
            tags.resize(500_000, [1; 16]);
        }
    });
    // These two take the announcements, and their acknowledgements do not count.
    for server in &mut rig.servers[4..6] {
        server.lie = Some(|response| {
            if let Ok(Reply::Tags(_)) = response.result {
                response.result = Err(Refusal::Busy);
            }
        });
    }

    let (log, before) = (SharedLog::new(&rig.session), heap::bytes_in_use());
    let writes = Vec::from_iter((0..WRITES).map(|block| {
        let (log, grant) = (log.clone(), grant.clone());
        let sectors = Sectors {
            start: 8 * block,
            end: 8 * block + 8,
            is_trim: false,
        };
        rig.spawn(async move {
            let author = (&key(HOLDER), grant.signed());
            log.announce(sectors, &[1; BLOCK_BYTES])
                .await
                .store(author)
                .await;
        })
    }));
    rig.run_for(Duration::from_secs(5));
    let bytes = (heap::bytes_in_use() - before) / WRITES as isize;

    (rig.servers[4].lie, rig.servers[5].lie) = (None, None);
    writes.into_iter().for_each(|write| rig.finish(write));
    assert!(
        bytes < 1 << 20,
        "each waiting write keeps the liar's tags, and takes {bytes} bytes"
    );
}

#[test]
fn a_vote_ends_beside_a_dead_member_once_another_stops_saying_that_it_lacks_certificates() {
    let mut rig = Rig::new();
    let segment = rig.store(1, 1, &ALL);
    rig.servers[0].lie = Some(|response| response.result = Ok(Reply::Lacks(vec![0])));
    rig.servers[5].is_cut_off = true;
    let vote = rig.start_vote(&rig.change(2, &[&segment], &[]), &[&segment]);
    rig.run_for(Duration::from_secs(1));

    rig.servers[0].lie = None;
    rig.run_for(10 * A_WHILE);
    assert!(vote.is_finished(), "the member is not asked again");
}

thread_local! {
    /// What the writer has given its accomplice.
    static TWIN: RefCell<Option<PartImage>> = const { RefCell::new(None) };
}

fn serve_the_twin(response: &mut Response) {
    let image = TWIN.with_borrow(Clone::clone).unwrap();
    let proof = prove(&image.proof, Rows(1)).unwrap();
    (response.result, response.payload) = (
        Ok(Reply::Leaves {
            proof,
            open_log: None,
        }),
        image.leaves,
    );
}

/// The writer lies too. It keeps the first liar's false receipt until that server counts as correct again.
#[test]
fn members_that_lie_in_turn_certify_no_block_that_readers_see_differently() {
    let mut rig = Rig::new();
    let shape = Shape::new(rig.volume.code, 1, 4).unwrap();
    let mut segment = rig.seal_with(1000, shape, |id| {
        let data = [vec![7; 4 * BLOCK_BYTES].into()];
        let (sealed, twin) = lies::segment_with_twins(&id.name(), shape, &data, 0);
        TWIN.set(Some(twin));
        sealed
    });
    let (refusers, second) = (
        offer(&mut rig, &mut segment),
        holder_of_first_block(segment.line),
    );
    let first = refusers.into_iter().find(|&it| it != second).unwrap();
    let hoarded = false_receipt(&segment, first, first, 1);

    rig.commit(2, &[], &[]);
    rig.publish(|volume| volume.log.id = LogId(2));
    rig.run_for(10 * A_WHILE);
    assert!(rig.is_whole(first));

    let fresh = false_receipt(&segment, second, second, 1);
    segment.certificate.0.extend([hoarded, fresh]);
    let vote = rig.start_vote(&rig.change(1001, &[&segment], &[]), &[&segment]);
    rig.run_for(A_WHILE);
    if vote.is_finished() {
        rig.commit(1001, &[&segment], &[]);
        rig.servers[second].lie = Some(serve_the_twin);
        let [one, other] = [false, true].map(|is_silent| {
            rig.servers[second].is_cut_off = is_silent;
            let reader = new_reader(&rig);
            read_first_block(&mut rig, reader, segment.line)
        });
        assert!(one == other, "two readers disagree");
    }
}
