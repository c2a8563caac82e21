//! Faults of one server, each of which counts as one of the f.

use super::{Fault, disk, fault, lies, membership};

pub(super) fn faults() -> Vec<Fault> {
    let cut = |name, outward, inward| {
        fault(name, move |nemesis| {
            nemesis
                .pick_server()
                .and_then(|server| nemesis.partition(&[server], outward, inward))
        })
    };
    let mut faults = vec![
        fault("server-kill", |nemesis| {
            nemesis
                .pick_server()
                .and_then(|server| nemesis.crash(vec![server]))
        }),
        fault("server-stop", |nemesis| {
            nemesis
                .pick_server()
                .and_then(|server| nemesis.terminate(server))
        }),
        fault("server-pause", |nemesis| {
            nemesis
                .pick_server()
                .and_then(|server| nemesis.pause(vec![server]))
        }),
        cut("server-cut", true, true),
        cut("server-cut-outward", true, false),
        cut("server-cut-inward", false, true),
        fault("server-replace", membership::replace),
        fault("disk-wipe", disk::wipe),
        fault("disk-rollback", disk::roll_back),
        fault("disk-rot-flip", |nemesis| {
            disk::rot(nemesis, disk::Damage::Flip)
        }),
        fault("disk-rot-zero", |nemesis| {
            disk::rot(nemesis, disk::Damage::Zero)
        }),
        fault("disk-rot-truncate", |nemesis| {
            disk::rot(nemesis, disk::Damage::Truncate)
        }),
        fault("disk-rot-delete", |nemesis| {
            disk::rot(nemesis, disk::Damage::Delete)
        }),
    ];
    faults.extend(lies::server_faults());
    faults
}
