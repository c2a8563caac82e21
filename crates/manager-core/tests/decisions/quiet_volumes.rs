//! The manager's work follows what changes, and not how many volumes there are. It is counted, and not timed.

use stonework_control::Role;
use stonework_control::message::AdminRequest;

use crate::world::*;

type Work = fn(&mut World);

/// Each begins where the last has ended.
const WORKS: [(&str, Work); 9] = [
    ("calm minutes", |world| world.run(256 * SECOND)),
    ("a minute of `top`", |world| {
        for _ in 0..256 {
            world.admin(AdminRequest::Overview).unwrap();
            world.run(SECOND / 4);
        }
    }),
    ("a command's own client", |world| {
        let (name, key, role) = (
            String::from("export"),
            key("export").public(),
            Role::Ephemeral,
        );
        (world.admin(AdminRequest::AddNode {
            name: name.clone(),
            key,
            role,
        }))
        .unwrap();
        world
            .admin(AdminRequest::RemoveNode {
                name,
                force: false,
                revoke: false,
            })
            .unwrap();
    }),
    ("a creation", |world| {
        drop(world.create("new", MIB).unwrap())
    }),
    ("an opening", |world| {
        world.attach(B, "new", false).unwrap();
        world.open(B, "new");
    }),
    ("commits", |world| {
        for byte in 0..8 {
            world.write(B, "new", 0, 4096, byte).unwrap();
            world.commit(B, "new");
        }
    }),
    ("a snapshot", |world| _ = world.snap("new@s")),
    ("a detach", |world| {
        world.detach("new");
        world.run(SECOND);
    }),
    ("a deletion", |world| {
        let (name, force) = ("new".into(), true);
        (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
        world.run(SECOND);
    }),
];

/// The lookups of each work, beside so many volumes that have data.
fn lookups(volumes: usize) -> [u64; WORKS.len()] {
    let mut world = World::with_reviews(6, 1 << 20, 1 << 30, 2);
    for name in (0..volumes).map(|it| format!("v{it}")) {
        world.create_on(A, &name, MIB);
        world.write(A, &name, 0, 4096, 1).unwrap();
        world.detach(&name);
    }
    world.run(90 * SECOND);
    WORKS.map(|(_, work)| {
        world.manager.take_lookups();
        work(&mut world);
        world.manager.take_lookups()
    })
}

#[test]
fn the_manager_does_no_more_work_beside_eight_times_as_many_quiet_volumes() {
    let counts = lookups(16).into_iter().zip(lookups(128));
    for ((name, _), (few, many)) in WORKS.iter().zip(counts) {
        println!("{name}: {few} lookups, and then {many}");
        assert!(many <= few + few / 4 + 64, "{name} has grown");
    }
}
