//! All that is stored is billed to somebody.

use stonework_control::message::{AdminRequest, Reply};
use stonework_control::{Allowance, TenancyRequest};

use crate::clones::{clone, flatten};
use crate::world::*;

fn delete(world: &mut World, name: &str) {
    let (name, force) = (name.into(), true);
    (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
}

fn kept_bytes<const N: usize>(world: &mut World, names: [&str; N]) -> [u64; N] {
    names.map(|name| world.view(name).usage.snapshot_bytes)
}

#[test]
fn what_a_deleted_volume_keeps_is_billed_to_the_clones_of_each_tenant() {
    let mut world = World::new(6);
    for name in ["x", "y"].map(String::from) {
        let allowance = Allowance::new(1 << 30);
        (world.admin(AdminRequest::Tenancy(TenancyRequest::SetTenant {
            name,
            allowance,
        })))
        .unwrap();
    }
    world.create_on(A, "x:old", 4 * MIB);
    world.write(A, "x:old", 0, 2 * MIB, 1).unwrap();
    world.snap("x:old@s");
    let all = world.view("x:old").usage.stored_bytes;
    assert!(all >= 2 * MIB);
    for name in ["x:a", "x:b", "y:c"] {
        clone(&mut world, "x:old@s", name).unwrap();
    }
    assert_eq!(kept_bytes(&mut world, ["x:a", "x:b", "y:c"]), [0; 3]);

    delete(&mut world, "x:old");
    for _ in 0..2 {
        assert_eq!(
            kept_bytes(&mut world, ["x:a", "x:b", "y:c"]),
            [all / 2, all / 2, all]
        );
        world.restart_manager();
        world.run(10 * SECOND);
    }
    let show = AdminRequest::Tenancy(TenancyRequest::ShowTenant { name: "x".into() });
    let Ok(Reply::Tenants(tenants)) = world.admin(show) else {
        panic!()
    };
    assert_eq!(tenants[0].usage.snapshot_bytes, all);

    // The bill passes to a clone's clone, and ends with a flattening.
    world.snap("x:a@s");
    clone(&mut world, "x:a@s", "x:d").unwrap();
    delete(&mut world, "x:a");
    flatten(&mut world, "x:b", false).unwrap();
    world.run_until(|world| kept_bytes(world, ["x:b", "x:d", "y:c"]) == [0, all, all]);
}
