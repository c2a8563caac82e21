//! An old disk still has a dead host's write that the others have given up, and a liar seconds it.

use std::fs;

use crate::harness::{BLOCK_LEN, Lab, wait_until};

const GATEWAY: &str = "gateway-0";
const MISSED: [&str; 4] = ["server-0", "server-2", "server-3", "server-4"];
const ROLLED_BACK: &str = "server-1";
/// It first hides the dead write, and later shows it.
const LIAR: &str = "server-5";

fn play(is_closed_meanwhile: bool) {
    let lab = Lab::up("4+2", "");
    let set_modes = |names: &[&str], mode| {
        names
            .iter()
            .for_each(|name| drop(lab.run("lie", &[name, mode])))
    };
    let has_pending = |names: &[&str]| {
        let servers = lab.cluster.admin().unwrap().list_servers().unwrap();
        servers
            .iter()
            .all(|server| (server.pending_versions > 0) == names.contains(&server.name.as_str()))
    };
    let data_dir = lab.cluster.node(ROLLED_BACK).unwrap().data_dir.unwrap();
    let kept_dir = lab.cluster.path("kept");
    let assert_that_nothing_is_lost = || {
        let expected = [[0xAA; BLOCK_LEN], [0; BLOCK_LEN]].concat();
        assert!(
            lab.disk().read(0, expected.len() as u32).unwrap() == expected,
            "wrong data"
        );
    };
    lab.disk().write(0, &[0xAA; BLOCK_LEN]).unwrap();
    set_modes(&MISSED, "honest");
    set_modes(&[LIAR], "honest");
    lab.wait_ok();
    wait_until("the log is empty", || has_pending(&[]));
    assert_that_nothing_is_lost();

    // The gateway dies in a write that only two servers have stored.
    set_modes(&MISSED, "silent");
    let mut disk = lab.disk();
    let writer = std::thread::spawn(move || disk.write(0, &[0xBB; BLOCK_LEN]).is_ok());
    wait_until("two servers have the write", || {
        has_pending(&[ROLLED_BACK, LIAR])
    });
    lab.cluster.kill(GATEWAY).unwrap();
    assert!(!writer.join().unwrap());

    // One of them runs on an empty disk for a while.
    lab.cluster.kill(ROLLED_BACK).unwrap();
    fs::rename(&data_dir, &kept_dir).unwrap();
    set_modes(&[LIAR], "zeros");
    set_modes(&MISSED, "honest");
    lab.cluster.start(&[ROLLED_BACK]).unwrap();
    if is_closed_meanwhile {
        lab.cluster.start(&[GATEWAY]).unwrap();
        assert_that_nothing_is_lost();
        wait_until("the write is dropped", || has_pending(&[]));
        lab.cluster.kill(GATEWAY).unwrap();
    }

    set_modes(&[LIAR], "stale");
    lab.cluster.kill(ROLLED_BACK).unwrap();
    fs::remove_dir_all(&data_dir).unwrap();
    fs::rename(&kept_dir, &data_dir).unwrap();
    lab.cluster.start(&[ROLLED_BACK, GATEWAY]).unwrap();
    assert_that_nothing_is_lost();

    // The two must now hold the acknowledged value themselves.
    set_modes(&[LIAR], "honest");
    lab.wait_ok();
    assert_that_nothing_is_lost();
    (MISSED[..2].iter()).for_each(|name| lab.cluster.kill(name).unwrap());
    assert_that_nothing_is_lost();
}

#[test]
fn an_old_disk_and_a_liar_do_not_bring_a_dead_write_back() {
    play(false);
}

#[test]
fn an_old_disk_and_a_liar_do_not_bring_back_a_write_that_a_close_passed_over() {
    play(true);
}
