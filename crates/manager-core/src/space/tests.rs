use super::*;

const GROUP: GroupId = GroupId(1);

fn claim(capacity_bytes: u64, shard_bytes: u64) -> Claim {
    Claim {
        capacity_bytes,
        is_full: false,
        shard_bytes: [(GROUP, shard_bytes)].into(),
    }
}

fn group() -> GroupFacts {
    GroupFacts {
        id: GROUP,
        faults: 1,
        members: (0..6).map(ServerId).collect(),
        sources: Vec::new(),
    }
}

/// The first six are the members of one group.
fn model(claims: &[Claim]) -> SpaceModel {
    let facts = |(id, claim)| ServerFacts {
        id: ServerId(id),
        claim: Some(claim),
        is_in_service: true,
    };
    SpaceModel::new(
        &(0..).zip(claims).map(facts).collect::<Vec<_>>(),
        &[group()],
    )
}

/// Six members with shards of 500 on disks of 1000, and spare servers of these capacities.
fn claims(spares: &[u64]) -> Vec<Claim> {
    let spares = spares
        .iter()
        .map(|&capacity_bytes| claim(capacity_bytes, 0));
    std::iter::repeat_n(claim(1000, 500), 6)
        .chain(spares)
        .collect()
}

#[test]
fn neither_a_liar_nor_a_member_that_is_rebuilding_changes_the_size_of_a_shard() {
    for lie in [0, u64::MAX] {
        let mut claims = claims(&[]);
        (claims[0], claims[1]) = (claim(1000, lie), claim(1000, 7));
        assert_eq!(model(&claims).shard_bytes(GROUP), 500);
    }
}

#[test]
fn weights_follow_capacity_as_far_as_a_second_server_bears_it_out() {
    let weights = |spares: &[u64]| {
        let model = model(&claims(spares));
        (6..6 + spares.len() as u32)
            .map(|server| model.weight(ServerId(server)))
            .collect::<Vec<_>>()
    };
    assert_eq!(weights(&[0, 250, 970, 1030]), [1, 2, 8, 8]);
    assert_eq!(weights(&[u64::MAX]), [8]);
    assert_eq!(weights(&[u64::MAX, 2000]), [16, 16]);
    assert_eq!(weights(&[u64::MAX, u64::MAX]), [32, 32]);
}

#[test]
fn a_shard_that_is_on_its_way_counts_against_its_target() {
    let mut model = model(&claims(&[1000, 520]));
    assert!(model.has_room(ServerId(6), 500) && !model.has_room(ServerId(7), 500));
    model.apply_move(GROUP, ServerId(0), ServerId(6));
    assert!(model.has_room(ServerId(6), 450) && !model.has_room(ServerId(6), 500));
    assert!(
        !model.has_room(ServerId(0), 500),
        "a source keeps its data for now"
    );
}

#[test]
fn a_full_server_sheds_one_shard_at_a_time_whatever_fills_it() {
    let mut claims = claims(&[1000]);
    claims[0].is_full = true;
    let mut model = model(&claims);
    assert_eq!(
        (model.overfill(ServerId(0)), model.overfill(ServerId(1))),
        (Some(FULL), None)
    );
    model.apply_move(GROUP, ServerId(0), ServerId(6));
    assert_eq!(model.overfill(ServerId(0)), None);
}

#[test]
fn a_lone_large_disk_is_believed_only_when_it_relieves_a_server_that_is_nearly_full() {
    let model = model(&claims(&[1_000_000]));
    assert!(!model.can_relieve(ServerId(6), 2000, 800));
    assert!(model.can_relieve(ServerId(6), 2000, 950));
}

#[test]
fn a_liar_cannot_hide_that_a_rebuild_lacks_room() {
    let fill_after_rebuild = |claims: &[Claim]| {
        let domains = (0..claims.len() as u32)
            .map(|server| (ServerId(server), server))
            .collect();
        model(claims)
            .fill_after_rebuild(&domains, &[group()])
            .map(|(_, fill)| fill)
    };
    assert_eq!(fill_after_rebuild(&claims(&[])), None);
    assert_eq!(fill_after_rebuild(&claims(&[250, 625])), Some(800));
    assert_eq!(
        fill_after_rebuild(&claims(&[u64::MAX])),
        fill_after_rebuild(&claims(&[1000]))
    );
}
