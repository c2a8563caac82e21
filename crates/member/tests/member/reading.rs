//! A client reads a catalog.

use bytes::Bytes;
use futures::future::join_all;
use stonework_catalog::{Catalogs, NodeCache};
use stonework_map::{Line, Suspect};
use stonework_task::Unavailable;

use crate::rig::*;

/// A catalog of two levels.
fn filled() -> (Rig, Vec<Line>) {
    let mut rig = Rig::new();
    let segments: Vec<_> = (1..=40).map(|number| rig.store(number, 1, &ALL)).collect();
    rig.commit(41, &Vec::from_iter(&segments), &[]);
    (rig, segments.iter().map(|segment| segment.line).collect())
}

/// Looks all lines up at once, with an empty cache.
fn find_all(rig: &mut Rig, lines: &[Line]) -> Result<Vec<Line>, Unavailable> {
    let catalogs = Catalogs::new(&rig.session, &NodeCache::new(0));
    let (root, lines) = (rig.volume.view.catalog(GROUP), lines.to_vec());
    let task = rig.spawn(async move {
        join_all(lines.iter().map(|line| catalogs.find(root, line.segment))).await
    });
    let found = rig.finish(task).into_iter();
    found.map(|found| found.map(Option::unwrap)).collect()
}

#[test]
fn concurrent_lookups_fetch_each_node_once_from_one_member() {
    let (mut rig, lines) = filled();
    assert_eq!(find_all(&mut rig, &lines), Ok(lines));
    assert_eq!(rig.heard("get_node"), 3);
}

#[test]
fn one_correct_member_is_enough() {
    let (mut rig, lines) = filled();
    for correct in ALL {
        for (index, server) in rig.servers.iter_mut().enumerate() {
            server.is_cut_off = index != correct && index % 2 == 0;
            server.lie = (index != correct).then_some(|response| {
                let mut bytes = response.payload.to_vec();
                bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
                response.payload = Bytes::from(bytes);
            });
        }
        assert_eq!(find_all(&mut rig, &lines).as_ref(), Ok(&lines));
        let innocent = Suspect::Server(seat(correct, 1).endpoint.server);
        assert!((rig.accusations.drain(..)).all(|accusation| accusation.suspect != innocent));
    }
}

#[test]
fn a_lookup_fails_when_no_member_answers_or_the_catalog_is_gone() {
    let (mut rig, lines) = filled();
    (rig.servers.iter_mut()).for_each(|server| server.is_cut_off = true);
    assert_eq!(find_all(&mut rig, &lines), Err(Unavailable));

    (rig.servers.iter_mut()).for_each(|server| server.is_cut_off = false);
    let old = rig.volume.view.clone();
    rig.commit(42, &[], &[(lines[0].segment, lines[0].live)]);
    rig.volume.view = old;
    let began = rig.now;
    assert_eq!(find_all(&mut rig, &lines), Err(Unavailable));
    assert_eq!(rig.now, began);
}
