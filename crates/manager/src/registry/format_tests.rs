//! Pins the bytes of the database's rows. If the hash has to change, so has the version in
//! `META_KEY`.

use stonework_control::{Purpose, Role};
use stonework_map::*;

use super::state::*;

#[test]
fn the_bytes_of_the_rows_are_pinned() {
    let entries = (
        meta(),
        server_entry(),
        node_entry(),
        group_entry(),
        volume_entry(),
        attachment_entry(),
        idempotency_key(),
        token_entry(),
        retired_key(),
        LostValues::of(volume_entry().record.claim()),
    );
    let variants = (
        [Intent::Keep, Intent::Drain, Intent::Abandon],
        [
            CloseEntry::Closed(Generation(1)),
            CloseEntry::Relearned(Generation(1)),
        ],
        [
            Fence::Epoch(GroupId(1)),
            Fence::Write(VolumeId(1)),
            Fence::Read(VolumeId(1)),
        ],
    );

    let hash = blake3::hash(&borsh::to_vec(&(entries, variants)).unwrap());
    assert_eq!(&hash.to_hex()[..16], "a323832c8af9c3d6");
}

fn signed<T: Record>(record: T) -> Signed<T> {
    Signed::new(record, &NodeKey::from_seed([1; 32]))
}

fn meta() -> Meta {
    Meta {
        manager: PublicKey([1; 32]),
        last_server: 2,
        last_group: 3,
        last_volume: 4,
        last_attachment: 5,
        last_grant: 6,
        last_check: 7,
        scrub: 8,
        rebuild_bytes_per_second: Some(9),
        last_revision: 10,
        is_recovering: true,
        resumed_at: 11,
        term: 12,
    }
}

fn server_entry() -> ServerEntry {
    ServerEntry {
        name: "b".into(),
        key: PublicKey([2; 32]),
        key_revision: 3,
        domain: "e".into(),
        intent: Intent::Abandon,
        address: Some("f".into()),
        disk: DiskId(6),
        groups_ever: [GroupId(7)].into(),
        scrubbed: (8, 9),
    }
}

fn node_entry() -> NodeEntry {
    NodeEntry {
        key: PublicKey([1; 32]),
        role: Role::Admin,
    }
}

fn group_entry() -> GroupEntry {
    GroupEntry {
        first_move: Some(Epoch(78)),
        record: signed(Group {
            id: GroupId(1),
            revision: 2,
            epoch: Epoch(3),
            code: "4+2".parse().unwrap(),
            members: vec![],
            sources: vec![],
            dormant_sources: vec![],
            settled_epoch: Epoch(79),
        }),
        joiners: [ServerId(2)].into(),
    }
}

fn volume_entry() -> VolumeEntry {
    VolumeEntry {
        name: "b".into(),
        record: signed(volume()),
    }
}

fn attachment_entry() -> AttachmentEntry {
    AttachmentEntry {
        volume: VolumeId(1),
        node: "c".into(),
        access: Access::Shared,
        is_standby: true,
        opened_with: Some(GrantId(4)),
        grant: Some(signed(grant())),
    }
}

fn idempotency_key() -> IdempotencyKey {
    IdempotencyKey {
        request: 1,
        targets: vec![
            Target::Volume("b".into()),
            Target::Attachment {
                volume: "c".into(),
                node: "d".into(),
            },
            Target::Node("e".into()),
            Target::RebuildRate,
            Target::Everything,
        ],
    }
}

fn token_entry() -> TokenEntry {
    TokenEntry {
        hash: [1; 32],
        purpose: Purpose::NewKey,
        issuer: PublicKey([3; 32]),
        expires_at_seconds: 4,
        used_by: Some(PublicKey([5; 32])),
    }
}

fn retired_key() -> RetiredKey {
    RetiredKey {
        name: "b".into(),
        server: Some(ServerId(2)),
    }
}

fn volume() -> Volume {
    Volume {
        id: VolumeId(1),
        revision: 2,
        size_bytes: 3,
        block_bytes: 4,
        code: "4+2".parse().unwrap(),
        groups: vec![GroupId(6)],
        generation: Generation(7),
        read_generation: Generation(8),
        limits: Limits::default(),
        deleted: false,
        keeps_data: false,
        spared: vec![GrantId(77)],
        naming: Naming {
            digest: 80,
            revision: 81,
        },
    }
}

fn grant() -> Grant {
    Grant {
        id: GrantId(1),
        client: PublicKey([2; 32]),
        volume: VolumeId(3),
        access: Access::Shared,
        generation: Generation(5),
        is_steward: true,
        attachment: Some(GrantedAttachment {
            id: AttachmentId(7),
            volume_name: "h".into(),
        }),
    }
}
