//! Which code a volume gets, and clones that have another than their snapshots.

use stonework_control::message::AdminRequest;
use stonework_control::{CodeChoice, Placement, RefusalKind, VolumeSpec};
use stonework_map::Code;

use crate::clones::{check, delete, flatten, open};
use crate::world::*;

fn with(code: CodeChoice) -> Placement {
    Placement {
        code,
        ..Placement::default()
    }
}

fn named(code: &str) -> CodeChoice {
    CodeChoice::Named(code.parse().unwrap())
}

fn creation(name: &str, code: CodeChoice) -> AdminRequest {
    let spec = VolumeSpec {
        name: name.into(),
        size_bytes: 4 * MIB,
        block_bytes: 4096,
        code: Code::default(),
    };
    AdminRequest::PlaceVolume(spec, with(code))
}

fn default_of(world: &mut World, name: &str) -> String {
    (world.admin(creation(name, CodeChoice::ClusterDefault))).unwrap();
    world.view(name).code.to_string()
}

fn is_done_already(world: &mut World, request: AdminRequest) -> bool {
    let request = world.stamped(request);
    let link = world.post("manager", request);
    world.response(link).unwrap_err().is_done_already
}

fn grow_to(world: &mut World, servers: usize) {
    (world.servers.len()..servers).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(2 * SECOND);
}

#[test]
fn the_default_code_follows_the_cluster_and_not_its_outages() {
    let mut world = World::new(12);
    assert_eq!(default_of(&mut world, "a"), "4+2");
    grow_to(&mut world, 13);
    assert_eq!(default_of(&mut world, "b"), "8+4");
    assert!(is_done_already(
        &mut world,
        creation("a", CodeChoice::ClusterDefault)
    ));
    assert!(!is_done_already(&mut world, creation("a", named("8+4"))));

    world.kill(12);
    world.run(30 * SECOND);
    assert_eq!(default_of(&mut world, "c"), "8+4");
    world.start(12);
    grow_to(&mut world, 21);
    assert_eq!(default_of(&mut world, "d"), "16+4");
}

fn cloning(name: &str, code: CodeChoice) -> AdminRequest {
    AdminRequest::CloneVolume {
        volume: "image".into(),
        snapshot: "1".into(),
        name: name.into(),
        placement: with(code),
    }
}

#[test]
fn a_clone_takes_another_code_and_is_flattened_into_it() {
    for (from, to) in [("4+2", "16+4"), ("16+4", "4+2"), ("8+2", "8+4")] {
        let mut world = World::new(22);
        world.admin(creation("image", named(from))).unwrap();
        open(&mut world, A, "image");
        world.fill(A, "image", 4, 1).unwrap();
        world.snap("image@1");
        world.wait_ok();
        let backup = world.manager.copy();

        world.admin(cloning("c", named(to))).unwrap();
        assert!(is_done_already(&mut world, cloning("c", named(to))));
        assert!(!is_done_already(
            &mut world,
            cloning("c", CodeChoice::Implied)
        ));
        assert_eq!(world.view("c").code.to_string(), to);
        open(&mut world, B, "c");
        world.write(B, "c", 4096, 4096, 2).unwrap();
        let mut expected = [1; 1024];
        expected[1] = 2;
        check(&mut world, B, "c", &expected);

        // A restored manager finds the clone, and the image's groups outlive the image.
        world.start_manager_on(backup, Provenance::Backup);
        world.run_until(|world| world.resume(false).is_ok());
        delete(&mut world, "image@1");
        delete(&mut world, "image");
        world.run(60 * SECOND);
        open(&mut world, A, "c");
        check(&mut world, A, "c", &expected);

        flatten(&mut world, "c", false).unwrap();
        world.run_until(|it| it.view("c").parent.is_none());
        world.wait_ok();
        let credentials = world.credentials("c");
        assert!(
            credentials
                .groups
                .iter()
                .all(|it| it.code.to_string() == to)
        );
        let parity = 2 * credentials.volume.code.faults();
        open(&mut world, B, "c");
        check(&mut world, B, "c", &expected[..1]);
        (0..parity).for_each(|index| world.kill(index));
        check(&mut world, B, "c", &expected);
    }
}

#[test]
fn a_clone_is_refused_a_code_that_the_cluster_is_too_small_for() {
    let mut world = World::new(6);
    world.create_on(A, "image", MIB);
    world.snap("image@1");
    let refusal = world.admin(cloning("c", named("8+4")));
    assert_eq!(refusal, Err(RefusalKind::NoPlacement));
}
