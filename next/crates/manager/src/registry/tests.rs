//! The registry by itself, with no clock, no links and no reports. The tests of the other parts
//! start from its example.

use super::*;

pub(crate) fn key(byte: u8) -> PublicKey {
    PublicKey([byte; 32])
}

fn load(rows: &[crate::database::Row]) -> Registry {
    let key = NodeKey::from_seed([7; 32]);
    Registry::new(State::load(rows, key.public()).unwrap(), key, &[])
}

/// Seven servers, of which the first six hold the volume `v`, and the node `a`.
pub(crate) fn with_volume() -> (Registry, GroupId, VolumeId) {
    let manager = NodeKey::from_seed([7; 32]);
    let mut registry = Registry::new(State::of_new_cluster(manager.public()), manager, &[]);
    for number in 1..=7 {
        let id = registry.add_server(format!("s{number}"), key(number), format!("rack-{number}"));
        registry.set_address_and_disk(id, &format!("host-{number}:1"), DiskId(number.into()));
    }
    let group = registry.create_group(Code::default(), &[1, 2, 3, 4, 5, 6].map(ServerId));
    let volume = registry.create_volume("v".into(), 1 << 30, 4096, Code::default(), vec![group]);
    registry.add_node("a".into(), key(100), Role::Gateway);
    registry.take_events();
    (registry, group, volume)
}

#[test]
fn ending_an_attachment_moves_its_fence_only_if_it_gave_a_grant() {
    let (mut registry, _, volume) = with_volume();
    let unopened = registry.attach(volume, "a".into(), Access::Shared, false);
    registry.end_attachments(volume, &[unopened]);
    assert_eq!(registry.volume(volume).generation, Generation(1));

    let opened = registry.attach(volume, "a".into(), Access::Shared, false);
    let grant = registry.issue_grant(opened);
    registry.end_attachments(volume, &[opened]);
    assert!(registry.volume(volume).fence(Access::Shared) > grant.claim().generation);
    assert!(!registry.is_closed(volume));
}

#[test]
fn a_move_is_announced_to_the_leaver_and_gives_the_target_every_record() {
    let (mut registry, group, volume) = with_volume();
    let [leaver, target] = [1, 7].map(ServerId);
    assert_eq!(
        registry.replace_member(group, leaver, target, None),
        Epoch(2)
    );

    let events = registry.take_events();
    assert!(events.contains(&Event::RecordChanged(leaver, RecordRef::Group(group))));
    assert!(events.contains(&Event::RecordChanged(target, RecordRef::Group(group))));
    assert!(events.contains(&Event::RecordChanged(target, RecordRef::Volume(volume))));
    assert!(events.contains(&Event::GroupRevised(group)));
}

#[test]
fn a_restart_rebuilds_the_indexes_and_may_not_sign_until_it_is_confirmed() {
    let (mut registry, group, volume) = with_volume();
    let attachment = registry.attach(volume, "a".into(), Access::Exclusive, false);
    registry.note_applied(0, 42, Vec::new());
    registry.take_events();
    let rows: Vec<_> = registry
        .take_changes()
        .into_iter()
        .filter_map(|(key, value)| Some((key, value?)))
        .collect();

    let mut restarted = load(&rows);
    assert_eq!(restarted.find_volume("v"), Ok(volume));
    assert_eq!(restarted.attachments_of("a"), Ok(&[attachment].into()));
    assert_eq!(restarted.volumes_in(group).bytes, 1 << 30);
    assert_eq!(
        restarted.principal(&key(3)),
        Some(&Principal::Server(ServerId(3)))
    );
    assert!(restarted.has_applied(42) && !restarted.may_sign());
    restarted.confirm();
    assert!(restarted.may_sign());
}

#[test]
fn after_a_recovery_only_the_first_step_of_a_fence_is_a_leap() {
    let (mut registry, _, volume) = with_volume();
    registry.begin_recovery();
    registry.end_recovery(0);
    assert_eq!(
        registry.volume(volume).generation,
        Generation(1),
        "the recovery itself fences nobody"
    );

    registry.move_fences(volume, true, false);
    let Generation(leapt) = registry.volume(volume).generation;
    assert!(leapt > 1 << 16);
    registry.move_fences(volume, true, false);
    assert_eq!(registry.volume(volume).generation, Generation(leapt + 1));
}
