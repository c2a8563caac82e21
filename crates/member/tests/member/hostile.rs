//! Requests that are anything at all.

use std::time::Duration;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::{AttachmentId, Epoch, Grant, Incarnation, LogId, Proposal, Rows, Signed, Term};
use stonework_wire::{Body, EntryKind, Refusal, Request};

use crate::rig::*;

/// The frame of a valid request of each kind.
fn frames(rig: &mut Rig, committed: &Segment) -> Vec<Vec<u8>> {
    let loose = rig.store(5, 2, &ALL[1..]);
    let (log, (append, entry)) = (LogId(1), rig.entry(3, EntryKind::Data, 1));
    let (segment, part, rows) = (committed.id(), 0, Rows(1));
    let (term, volume) = (Term(2), rig.volume.clone());
    let bodies = [
        Body::Show,
        Body::Confirm { log },
        Body::List { log },
        Body::Fetch { log, entry },
        Body::Get {
            segment,
            part,
            rows,
        },
        Body::GetPart { segment, part },
        Body::GetNode {
            group: GROUP,
            node: volume.view.catalog(GROUP).node,
        },
        Body::Amend {
            change: Box::new(rig.change(6, &[&loose], &[dropping(committed, [0])])),
            epoch: Epoch(1),
            certificates: vec![(0, loose.certificate.clone())],
        },
        Body::Propose(Box::new(sign(Proposal { term, volume }).signed().clone())),
        Body::Promise {
            term,
            to: Incarnation(1),
        },
    ];

    let messages = bodies.into_iter().map(|body| (body, Bytes::new()));
    let mut frames = Vec::new();
    for message in messages.chain([append, loose.put(0, Epoch(1))]) {
        for shown in [None, rig.shown()] {
            let (request, mut frame) = (rig.request(message.clone()), Vec::new());
            let payload = Request { shown, ..request }.encode(&mut frame);
            frames.push([&frame[..], &payload].concat());
        }
    }
    frames
}

#[test]
fn every_mangled_request_gets_one_response_and_takes_nothing_committed_away() {
    for seed in 0..16 {
        let (mut rng, mut rig) = (ChaCha8Rng::seed_from_u64(seed), Rig::new());
        let committed = rig.store(1, 2, &ALL);
        rig.commit(2, &[&committed], &[]);
        if seed % 4 == 3 {
            rig.fence(HOLDER);
        }
        let frames = frames(&mut rig, &committed);

        for id in 1000..2500 {
            let mut frame = frames.choose(&mut rng).unwrap().clone();
            for _ in 0..rng.random_range(1..3) {
                let at = rng.random_range(0..frame.len().min(1000));
                let end = (at + (1 << rng.random_range(0..4))).min(frame.len());
                frame[at..end].fill(*[0, 1, 255, rng.random()].choose(&mut rng).unwrap());
            }
            if let Ok(request) = Request::decode(frame.into()) {
                let caller = [HOLDER, HOLDER, MANAGER, OTHER, 1].choose(&mut rng);
                rig.exchange(0, *caller.unwrap(), Request { id, ..request });
            }
        }
        rig.run_for(Duration::from_secs(10));
        assert!(rig.is_whole(0) && rig.held(0, &committed) == [0, 1]);
    }
}

#[test]
fn a_flood_of_lists_is_answered_one_at_a_time() {
    let mut rig = Rig::new();
    rig.fence(OTHER);
    let ids = [(); 3].map(|()| {
        let request = rig.request((Body::List { log: LogId(1) }, Bytes::new()));
        rig.send(0, OTHER, request)
    });
    let refusals = ids.map(|id| rig.response(id).unwrap().result.err());
    assert_eq!(refusals, [None, Some(Refusal::Busy), Some(Refusal::Busy)]);
}

/// The record has the volume's name, its size and how much it stores.
#[test]
fn a_stranger_is_not_shown_a_volumes_record() {
    let mut rig = Rig::new();
    let request = Request {
        revision: 0,
        ..rig.request((Body::Confirm { log: LogId(0) }, Bytes::new()))
    };
    let response = rig.exchange(0, OTHER, request);
    assert!(
        !is_superseded(&response.result),
        "a stranger has got the record"
    );
}

#[test]
fn only_a_genuine_record_gets_a_caller_a_newer_one() {
    let mut rig = Rig::new();
    let genuine = rig.shown();
    let mut forged = genuine.clone().unwrap();
    forged.volume = Signed::new(rig.volume.clone(), &key(OTHER));
    for (shown, is_genuine) in [(genuine, true), (Some(forged), false)] {
        let request = Request {
            revision: 0,
            shown,
            ..rig.request((Body::Confirm { log: LogId(0) }, Bytes::new()))
        };
        let response = rig.exchange(0, OTHER, request);
        assert_eq!(is_superseded(&response.result), is_genuine);
    }
}

#[test]
fn no_grant_lets_a_host_store_a_segment() {
    for (may_write, has_user) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::new();
        rig.publish(|volume| volume.user = volume.user.filter(|_| has_user));
        let grant = sign(Grant {
            volume: VOLUME,
            epoch: rig.volume.grants.epoch,
            attachment: AttachmentId(1),
            key: key(OTHER).public(),
            may_write,
            pin: None,
        });
        let mut shown = rig.shown();
        shown.as_mut().unwrap().grant = Some(grant.signed().clone());
        let put = rig.seal(1, 1, 7).put(0, rig.group.epoch);
        let request = Request {
            shown,
            ..rig.request(put)
        };
        let response = rig.exchange(0, OTHER, request);
        assert_eq!(response.result, Err(Refusal::Unauthorized));
    }
}
