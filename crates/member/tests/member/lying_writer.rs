//! A lying writer in league with f members, against correct members and a correct reader.

use std::slice::from_ref;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::*;
use stonework_seal::{PartImage, SealedSegment, lies};
use stonework_segment::{Peers, Segments};
use stonework_storage::{Memory, Storage};
use stonework_wire::{Body, Priority, Refusal, Reply, Response};

use crate::rig::*;

const A_WHILE: Duration = Duration::from_secs(60);

/// Three parts, of which the last is short and padded.
fn contents(code: Code) -> (Shape, Bytes) {
    let shape = Shape::new(code, 3, 7 * code.data() + 1).unwrap();
    let mut data = vec![0; shape.blocks() * BLOCK_BYTES];
    ChaCha8Rng::seed_from_u64(1).fill(&mut data[..]);
    (shape, data.into())
}

/// Puts the segment to every member, and returns the positions of those that refuse it.
pub fn offer(rig: &mut Rig, segment: &mut Segment) -> Vec<usize> {
    let positions = 0..rig.group.members.len();
    let refuses = |&position: &usize| {
        let server = rig.group.members[position].endpoint.server.0 as usize;
        match rig.ask_with(server, HOLDER, segment.put(position, rig.group.epoch)) {
            Ok(Reply::Receipt { signature, .. }) => segment.certificate.0.push(signature),
            _ => return true,
        }
        false
    };
    positions.filter(refuses).collect()
}

pub fn false_receipt(
    segment: &Segment,
    server: usize,
    position: usize,
    since: u32,
) -> SeatSignature {
    Statement::receipt(&segment.line).sign(&key(server as u8), position as u8, Epoch(since))
}

/// What a member says when the holder wants to add this line.
fn amend(rig: &mut Rig, server: usize, line: Line, shown: &Certificate) -> Result<Reply, Refusal> {
    let change = CatalogChange {
        adds: vec![line],
        ..rig.change(9, &[], &[])
    };
    let body = Body::Amend {
        change: Box::new(change),
        epoch: rig.group.epoch,
        certificates: vec![(0, shown.clone())],
    };
    rig.ask(server, HOLDER, body)
}

fn voters(rig: &mut Rig, line: Line, shown: &Certificate) -> Vec<usize> {
    let servers = 0..rig.servers.len();
    let votes = |&server: &usize| matches!(amend(rig, server, line, shown), Ok(Reply::Vote { .. }));
    servers.filter(votes).collect()
}

fn with_twins(rig: &Rig, column: u8) -> Segment {
    let (shape, data) = contents(rig.volume.code);
    let seal = |id: SegmentId| lies::segment_with_twins(&id.name(), shape, &[data], column).0;
    rig.seal_with(1, shape, seal)
}

#[test]
fn twins_and_too_much_junk_get_into_no_catalog_by_pieces_or_by_receipts() {
    for code in Code::ALL {
        let columns = [0, code.data() as u8 - 1, code.width() as u8 - 1];
        for column in columns.map(Some).into_iter().chain([None]) {
            let mut rig = Rig::with_code(code);
            let (mut segment, takers) = match column {
                Some(column) => (with_twins(&rig, column), 0),
                None => (with_too_much_junk(&rig), code.quorum() - code.faults() - 1),
            };
            let refusers = offer(&mut rig, &mut segment);

            // The liars sign twice, and also for the seats of the correct members that have refused.
            let (liars, correct) = refusers.split_at(code.faults());
            let own = liars
                .iter()
                .map(|&liar| false_receipt(&segment, liar, liar, 1));
            let own: Vec<_> = own.collect();
            let stolen = false_receipt(&segment, liars[0], correct[0], 1);
            let shown = [&segment.certificate.0, &own, &own[..1], &[stolen]].concat();

            // Even a line of only the parts that have no twins needs the whole segment's checks.
            let line = Line {
                live: Parts::first(1),
                ..segment.line
            };
            let voters = voters(&mut rig, line, &Certificate(shown));
            assert!(voters.iter().all(|voter| !refusers.contains(voter)));
            assert_eq!(voters.len(), takers);
            assert!(column.is_none() || refusers.len() == code.width());
        }
    }
}

/// With f false receipts, it misses a certificate by one.
fn with_too_much_junk(rig: &Rig) -> Segment {
    let (shape, data) = contents(rig.volume.code);
    let junk = Vec::from_iter(0..=2 * rig.volume.code.faults() as u8);
    let seal = |id: SegmentId| lies::segment_with_junk(&id.name(), shape, &[data], &junk);
    rig.seal_with(1, shape, seal)
}

/// The member that takes a liar's seat checks the same column, and a position counts only once.
#[test]
fn replacing_a_member_gains_the_writer_no_receipt_and_no_vote() {
    for code in Code::ALL {
        for is_a_checker_replaced in [false, true] {
            let mut rig = Rig::with_code(code);
            let mut segment = with_too_much_junk(&rig);
            let refusers = offer(&mut rig, &mut segment);
            let replaced = match is_a_checker_replaced {
                true => refusers[0],
                false => segment.certificate.0[0].position.into(),
            };
            rig.replace(replaced);
            rig.send_records();

            let mut again = with_too_much_junk(&rig);
            assert_eq!(offer(&mut rig, &mut again), refusers);
            let mut shown = segment.certificate.clone();
            (shown.0).extend(
                again
                    .certificate
                    .0
                    .iter()
                    .filter(|new| new.since == Epoch(2)),
            );
            let liars = &refusers[..code.faults()];
            (shown.0).extend(
                liars
                    .iter()
                    .map(|&liar| false_receipt(&segment, liar, liar, 1)),
            );
            assert!(!shown.proves(&Statement::receipt(&segment.line), &rig.group, &rig.volume));

            let voters = voters(&mut rig, segment.line, &shown);
            let spare = code.width();
            assert!(voters.iter().all(|voter| !refusers.contains(voter)));
            assert_eq!(voters.contains(&spare), !is_a_checker_replaced);
        }
    }
}

/// A former member may leave after that commit, and the certificate would then vouch for too few columns.
#[test]
fn a_former_members_receipt_adds_no_segment_once_a_commit_names_the_new_epoch() {
    for (code, has_commit) in Code::ALL
        .into_iter()
        .flat_map(|code| [(code, false), (code, true)])
    {
        let (mut rig, (shape, data)) = (Rig::with_code(code), contents(code));
        let seal = |id: SegmentId| SealedSegment::new(&id.name(), shape, &[data]);
        let mut segment = rig.seal_with(5, shape, seal);
        assert_eq!(offer(&mut rig, &mut segment), []);
        segment.certificate.0.truncate(code.quorum());
        rig.replace(0);
        if has_commit {
            rig.volume.shares[0].epoch = Epoch(2);
            rig.sign_commit(rig.mark(1), CatalogRoot::default());
        }
        rig.send_records();

        let joiner = amend(&mut rig, code.width(), segment.line, &segment.certificate);
        assert_eq!(joiner.err(), has_commit.then_some(Refusal::Invalid));
    }
}

#[test]
fn a_piece_or_a_certificate_serves_for_no_other_line() {
    for code in Code::ALL {
        let (mut rig, (shape, data)) = (Rig::with_code(code), contents(code));
        let seal = |id: SegmentId| SealedSegment::new(&id.name(), shape, from_ref(&data));
        let [mut first, mut second] = [1, 2].map(|number| rig.seal_with(number, shape, seal));
        assert_eq!(offer(&mut rig, &mut first), []);
        assert_eq!(offer(&mut rig, &mut second), []);

        let wider = Shape::new(code, 3, shape.blocks() + 1).unwrap();
        let zeros = [vec![0; wider.blocks() * BLOCK_BYTES].into()];
        let mut retagged = SealedSegment::new(&[], wider, &zeros).descriptor;
        retagged.0[..30].copy_from_slice(&first.line.descriptor.0[..30]);
        let line = |descriptor, shape| Line {
            descriptor,
            shape,
            ..first.line
        };
        let lines = [
            line(second.line.descriptor, shape),
            line(first.line.descriptor, wider),
            line(retagged, wider),
        ];
        for line in lines {
            for shown in [&first.certificate, &second.certificate] {
                assert_eq!(voters(&mut rig, line, shown), []);
            }
        }
        assert_eq!(
            voters(&mut rig, first.line, &Certificate::default()).len(),
            code.width()
        );
    }
}

#[test]
fn two_descriptors_of_one_segment_do_not_both_get_a_certificate() {
    for code in Code::ALL {
        let (mut rig, (shape, data)) = (Rig::with_code(code), contents(code));
        let [mut first, mut second] = [&[][..], &[0]].map(|junk| {
            let seal =
                |id: SegmentId| lies::segment_with_junk(&id.name(), shape, from_ref(&data), junk);
            rig.seal_with(1, shape, seal)
        });
        for position in 0..code.data() {
            let put = first.put(position, Epoch(1));
            assert!(rig.ask_with(position, HOLDER, put).is_ok());
            rig.restart_admitted(position);
        }
        assert!(offer(&mut rig, &mut second).len() >= code.data());
        assert!(offer(&mut rig, &mut first).len() <= 2 * code.faults());
    }
}

/// Serves twins for leaves, and a false substitute for a part.
fn serve_twins(response: &mut Response) {
    let Ok(Reply::Leaves { proof, .. }) = &mut response.result else {
        return;
    };
    let image = PartImage {
        proof: proof.clone(),
        leaves: response.payload.clone(),
    };

    // A served proof is a label of 33 bytes and some hashes, and a stored one has two bytes more.
    if proof.len() % 32 == 3 {
        let forged = lies::false_substitute(&image).unwrap();
        (*proof, response.payload) = (forged.proof, forged.leaves);
    } else if let Some(twins) = lies::twins_of_leaves(proof, &image.leaves) {
        response.payload = twins;
    }
}

/// Reads each block alone and each part at once, as readers that know nothing of the servers.
#[track_caller]
fn assert_reads(rig: &mut Rig, line: Line, data: &Bytes) {
    for part in line.live.iter() {
        let blocks: Vec<_> = line
            .shape
            .blocks_of(part)
            .map(|block| block as u16)
            .collect();
        for blocks in blocks.chunks(1).chain([&blocks[..]]) {
            let segments = Segments::new(&rig.session, &Peers::new(rig.session.context()));
            let asked = blocks.to_vec();
            let task =
                rig.spawn(async move { segments.read(&line, &asked, Priority::Guest).await });
            let read = rig.finish(task).expect("certified data can be read").data;
            let start = usize::from(blocks[0]) * BLOCK_BYTES;
            assert!(read.concat() == data[start..][..blocks.len() * BLOCK_BYTES]);
        }
    }
}

/// Makes the first f of these servers lie, and cuts the others off.
fn afflict(rig: &mut Rig, faulty: &[usize]) {
    let (liars, absent) = faulty.split_at(rig.volume.code.faults().min(faulty.len()));
    for (index, server) in rig.servers.iter_mut().enumerate() {
        server.lie = liars.contains(&index).then_some(serve_twins);
        server.is_cut_off = absent.contains(&index);
    }
}

#[test]
fn junk_columns_read_alike_after_parts_are_freed_and_the_rest_is_rebuilt_again_and_again() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for code in Code::ALL {
        let (mut rig, (shape, data)) = (Rig::with_code(code), contents(code));
        let (faults, members) = (code.faults(), 0..code.width());
        let junk = (0..code.data() as u8).choose_multiple(&mut random, 2 * faults);
        let seal =
            |id: SegmentId| lies::segment_with_junk(&id.name(), shape, from_ref(&data), &junk);
        let mut segment = rig.seal_with(1, shape, seal);
        let refusers = offer(&mut rig, &mut segment);
        for &liar in &refusers[..faults] {
            let receipt = false_receipt(&segment, liar, liar, 1);
            segment.certificate.0.push(receipt);
        }
        rig.accusations.clear();

        // Only m columns exist before the commit.
        assert_reads(&mut rig, segment.line, &data);
        segment.line.live = Parts::from_iter([1, 2]);
        rig.commit(2, &[&segment], &[]);
        rig.run_for(A_WHILE);
        let image = |rig: &Rig, server: usize| {
            let read = rig.servers[server].disk.read_part(segment.id(), 2, None);
            read.now_or_never().unwrap().unwrap()
        };
        let at_first: Vec<_> = members.clone().map(|server| image(&rig, server)).collect();

        let mut line = segment.line;
        for round in 0..6 {
            if round == 2 {
                rig.commit(3, &[], &[dropping(&segment, [1])]);
                line.live = Parts::from_iter([2]);
            }

            // In the even rounds the faults spare the junk columns, so that every substitute is needed.
            let candidates = members
                .clone()
                .filter(|at| round % 2 == 1 || !refusers.contains(at));
            let faulty = candidates.choose_multiple(&mut random, 2 * faults);
            afflict(&mut rig, &faulty);
            assert_reads(&mut rig, line, &data);

            for &lost in &faulty[faults..] {
                rig.restart_on(lost, Memory::default());
                rig.admit(lost, 2, 2);
            }
            rig.send_records();
            rig.run_for(A_WHILE);
            for server in members.clone() {
                assert_eq!(rig.held(server, &segment), Vec::from_iter(line.live.iter()));
                assert!(image(&rig, server) == at_first[server], "{code}, {round}");
            }
            for Accusation {
                suspect,
                misbehaviour,
                ..
            } in rig.accusations.drain(..)
            {
                let is_faulty = |&at: &usize| suspect == Suspect::Server(ServerId(at as u32));
                assert!(faulty.iter().any(is_faulty), "{suspect:?} {misbehaviour}");
            }
        }

        // A joiner cannot copy its former member's substitute, which only the others can prove.
        let others = members.clone().filter(|at| !refusers.contains(at));
        let faulty = others.choose_multiple(&mut random, 2 * faults);
        afflict(&mut rig, &faulty);
        rig.replace(refusers[0]);
        rig.send_records();
        assert_reads(&mut rig, line, &data);
        rig.run_for(A_WHILE);
        assert!(image(&rig, code.width()) == at_first[refusers[0]]);
    }
}
