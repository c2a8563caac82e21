//! Pins the bytes of the database's rows. If the hash has to change, so has the version in `META_KEY`.

use stonework_control::{Allowance, ApiTokenView, AttachmentId, Purpose, Revocation, Role, Scope};
use stonework_map::*;

use super::state::*;

fn key(byte: u8) -> PublicKey {
    PublicKey([byte; 32])
}

fn signed<T: Record>(record: T) -> Signed<T> {
    Signed::new(record, &NodeKey::from_seed([1; 32]))
}

fn stored<T: Record>(record: T) -> Stored<T> {
    Stored(signed(record).verified_before().unwrap())
}

#[test]
fn the_bytes_of_the_rows_are_pinned() {
    let rows = state().take_changes();
    let variants = (
        [Intent::Keep, Intent::Drain, Intent::Abandon],
        [Access::Exclusive, Access::Shared, Access::ReadOnly],
        [Role::Gateway, Role::Client, Role::Ephemeral, Role::Admin],
    );
    let hash = blake3::hash(&borsh::to_vec(&(&rows, variants)).unwrap());

    let rows = Vec::from_iter(rows.into_iter().map(|(key, value)| (key, value.unwrap())));
    assert_eq!(State::load(&rows, key(1)).unwrap().meta, meta());
    assert_eq!(&hash.to_hex()[..16], "f37e8c85d388b16c");
}

#[test]
fn the_bytes_of_origins_and_frozen_groups_are_pinned() {
    let mut state = State::of_new_cluster(key(1));
    state.take_changes();
    (state.origins).insert((VolumeId(1), PinId(2)), Default::default());
    state.frozen_groups.insert(GroupId(3), Freeze::Frozen);
    state.frozen_groups.insert(GroupId(4), Freeze::Retired);
    state.blank_arrivals.insert(ServerId(5), ());

    let rows: [(&[u8], &[u8]); 4] = [
        (b"O\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0", b"\0\0"),
        (b"F\x03\0\0\0", b"\0"),
        (b"F\x04\0\0\0", b"\x01"),
        (b"B\x05\0\0\0", b""),
    ];
    let rows = rows.map(|(key, value)| (key.to_vec(), Some(value.to_vec())));
    assert_eq!(state.take_changes()[..4], rows);
}

#[test]
fn the_bytes_of_the_format_and_of_an_images_copy_are_pinned() {
    let mut state = State::of_new_cluster(key(1));
    let (image, copy) = ((VolumeId(1), PinId(2)), (VolumeId(3), PinId(4)));
    state.image_copies.insert(image, copy);

    let words = |words: [u64; 2]| words.map(u64::to_le_bytes).concat();
    let rows = [
        (b"%".to_vec(), Some(vec![1, 12])),
        ([b"C".to_vec(), words([1, 2])].concat(), Some(words([3, 4]))),
    ];
    assert_eq!(state.take_changes()[..2], rows);
}

/// A row in each table, of a cluster that has never been switched.
fn state() -> State {
    let mut state = State::load(&[], key(1)).unwrap();
    state.meta = meta();
    state.servers.insert(ServerId(1), server_entry());
    let node = NodeEntry {
        key: key(2),
        role: Role::Admin,
    };
    state.nodes.insert("a".into(), node);
    state.groups.insert(GroupId(1), stored(group()));
    state.volumes.insert(VolumeId(1), volume_entry());

    let attachment = AttachmentEntry {
        volume: VolumeId(1),
        snapshot: Some(PinId(5)),
        node: "b".into(),
        access: Access::Shared,
        is_standby: false,
        is_in_use: true,
        claim: Claim {
            number: 3,
            incarnation: Incarnation(4),
        },
    };
    state.attachments.insert(AttachmentId(2), attachment);
    state.idempotency_keys.insert(3, idempotency_key());
    let token = TokenEntry {
        hash: [1; 32],
        purpose: Purpose::NewKey,
        issuer: key(3),
        expires_at_seconds: 4,
        used_by: Some(key(5)),
    };
    state.tokens.insert("c".into(), token);
    state.tenants.insert("t".into(), Allowance::new(1));
    let view = ApiTokenView {
        name: "u".into(),
        scope: Scope::Host { host: "v".into() },
        made_by: "w".into(),
        expires_at_seconds: Some(2),
    };
    let rests_on = vec![key(3)];
    state
        .api_tokens
        .insert([4; 32], ApiTokenEntry { view, rests_on });
    state.ended_api_tokens.insert([5; 32], "x".into());

    let (name, server) = (String::from("d"), Some(ServerId(2)));
    let revocation = signed(Revocation {
        revision: 4,
        key: key(6),
        name: name.clone(),
        server,
    });
    state.revocations.insert(4, revocation);
    state
        .retired_keys
        .insert(key(6), RetiredKey { name, server });
    state
}

fn meta() -> Meta {
    Meta {
        manager: key(1),
        last_server: 2,
        last_group: 3,
        last_number: 4,
        scrub: 5,
        rebuild_bytes_per_second: Some(6),
        term: Term(7),
        first_number: 8,
        is_recovering: true,
        is_blank: false,
        resumed_at: 9,
        checked_term: Term(10),
        origin: Some(11),
        doubts: Doubts {
            admins: [key(12)].into(),
            later_groups: [GroupId(13)].into(),
        },
    }
}

fn server_entry() -> ServerEntry {
    let mut standing = stonework_ledger::Standing::default();
    for (run, position) in [(1, 0), (2, u64::MAX)] {
        let report = MemberReport {
            incarnation: Incarnation(run),
            position,
            sound_runs: Runs::since(Start(run as u64 - 1)),
            ..MemberReport::default()
        };
        standing.handle_report(ServerId(1), &report, Term(0));
    }
    ServerEntry {
        name: "a".into(),
        key: key(2),
        domain: "b".into(),
        domain_revision: 9,
        intent: Intent::Abandon,
        is_given_up: true,
        awaits_key: false,
        maintenance_until: Some(10),
        address: Some("c".into()),
        relocations: 3,
        capacity: Some(Capacity {
            slots: 4,
            row_bytes: 5,
        }),
        peak_slots: 9,
        standing,
        groups_ever: [GroupId(6)].into(),
        scrubbed: (7, 8),
        has_changed_disk: true,
    }
}

fn group() -> Group {
    let seat = |index: u8| Seat {
        endpoint: Endpoint {
            server: ServerId(index.into()),
            key: key(index),
            address: format!("s{index}:1"),
        },
        since: Epoch(1),
    };
    Group {
        id: GroupId(1),
        revision: 2,
        epoch: Epoch(3),
        code: "4+2".parse().unwrap(),
        members: (1..=6).map(seat).collect(),
        abandoned: Vec::new(),
        former: Some(Former {
            position: 4,
            seat: seat(7),
        }),
    }
}

fn volume_entry() -> VolumeEntry {
    VolumeEntry {
        name: "a".into(),
        record: stored(volume()),
        size_bytes: 1,
        limits: Limits::default(),
        is_deleted: false,
        ended_attachments: vec![AttachmentId(2)],
        has_unknown_grants: true,
        must_void_unknown_grants: false,
        has_doubtful_name: true,
        needs_fence: false,
        fenced_at: 3,
        exposed_log: Some(LogId(4)),
        salvaged_log: Some((LogId(2), LostMembers::from_iter([0, 3]))),
        retiring_log: Some(LogId(5)),
        proposed_space: [(ServerId(6), Default::default())].into(),
        needs_relearning: true,
        wanted_snapshots: vec![WantedSnapshot {
            id: PinId(7),
            name: "b".into(),
            asked_at_seconds: 8,
        }],
        deleted_snapshots: vec![PinId(9)],
        wanted_rollback: Some(PinId(10)),
        wanted_flattening: Some(true),
        wanted_groups: vec![GroupId(11)],
        reconnect_below_bytes: 12,
        trashed_at_seconds: None,
    }
}

fn volume() -> Volume {
    let mark = |number| Mark {
        generation: Generation(3),
        number,
    };
    let view = View {
        lost_entries: 3,
        inherits: true,

        commit: 4,
        mark: mark(5),
        root: vec![6],
        catalogs: vec![(
            GroupId(1),
            CatalogRoot {
                parts: 7,
                ..CatalogRoot::default()
            },
        )],
        size_bytes: 8,
        stamped_since: LogId(9),
    };
    let seat = |index| LogSeat {
        server: ServerId(index),
        start: Start(10),
    };
    Volume {
        id: VolumeId(1),
        revision: 2,
        size_bytes: 1 << 20,
        block_bytes: 4096,
        code: "4+2".parse().unwrap(),
        limits: Limits {
            iops: 11.try_into().ok(),
            bytes_per_second: None,
            ..Limits::default()
        },
        generation: Generation(12),
        user: Some(User {
            key: key(13),
            incarnation: Incarnation(14),
        }),
        last_writer: Incarnation(15),
        log: Log {
            id: LogId(16),
            members: (1..=6).map(seat).collect(),
            quota_bytes: 17,
            is_fenced: true,
            lost_members: Default::default(),
            reseating: Default::default(),
            sharing: Some(Sharing {
                keys: (1..=6).map(key).collect(),
                takes_new_blocks: false,
            }),
        },
        mark: mark(18),
        pins: vec![Pin {
            restored_at: 36,
            open_set: None,
            id: PinId(19),
            name: "s".into(),
            taken_at_seconds: 31,
            size_bytes: 32,
            view: view.clone(),
        }],
        view,
        shares: vec![Share {
            group: GroupId(1),
            epoch: Epoch(20),
            quota_parts: 21,
            pinned: Pinned {
                pins: 33,
                parts: 34,
                live_parts: 35,
            },
        }],
        ancestry: Default::default(),
        is_deleted: false,
        trashed_at_seconds: None,
        name: "v".into(),
        grants: Grants {
            epoch: 22,
            fenced: vec![AttachmentId(23)],
        },
        keys: Vec::new(),
    }
}

fn idempotency_key() -> IdempotencyKey {
    IdempotencyKey {
        request: 1,
        targets: vec![
            Target::Volume("a".into()),
            Target::Attachment {
                volume: "b".into(),
                node: "c".into(),
            },
            Target::Node("d".into()),
            Target::RebuildRate,
            Target::Everything,
            Target::Tenancy("e".into()),
            Target::Id(2),
        ],
    }
}
