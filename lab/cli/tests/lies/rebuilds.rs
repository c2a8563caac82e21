//! Servers lose their disks, and rebuild from peers of which one lies.

use stonework_dev::VOLUME;
use stonework_lab_harness::{MIB, Region};

use crate::harness::{Lab, wait_until};

const LIAR: &str = "server-0";
const VOLUME_BYTES: u64 = 32 * MIB;

/// The lies about parts that a server has.
const MODES: [&str; 7] = [
    "silent",
    "corrupt",
    "stale",
    "zeros",
    "invent",
    "equivocate",
    "garbage",
];

/// At 8+4 the liar and one empty disk are within the fault bound. The last reads need seven rebuilt columns.
#[test]
fn empty_disks_are_rebuilt_beside_each_lie_and_then_carry_the_data() {
    let lab = Lab::up("8+4", "");
    lab.run("lie", &[LIAR, "honest"]);
    let mut admin = lab.cluster.admin().unwrap();
    admin.resize_volume(VOLUME, VOLUME_BYTES, true).unwrap();
    let reopen = || {
        lab.cluster.kill("gateway-0").unwrap();
        lab.cluster.start(&["gateway-0"]).unwrap();
        lab.disk()
    };
    let mut region = Region::filled(&mut reopen(), 0..VOLUME_BYTES);

    // Only what is committed is rebuilt, and a close commits.
    let mut disk = reopen();
    region.check(&mut disk);
    lab.wait_ok();

    for (index, mode) in (1..).zip(MODES) {
        let victim = lab.cluster.node(&format!("server-{index}")).unwrap();
        lab.cluster.kill(&victim.name).unwrap();
        std::fs::remove_dir_all(victim.data_dir.unwrap()).unwrap();
        lab.run("lie", &[LIAR, mode]);
        lab.cluster.start(&[&victim.name]).unwrap();

        wait_until(&format!("{mode} has misled a rebuild"), || {
            lab.cluster.has_lied(LIAR, "get_part")
        });
        lab.wait_ok();
        region.check(&mut disk);
    }

    lab.run("lie", &[LIAR, "honest"]);
    for index in MODES.len() + 1..12 {
        lab.cluster.kill(&format!("server-{index}")).unwrap();
    }
    region.check(&mut disk);
}
