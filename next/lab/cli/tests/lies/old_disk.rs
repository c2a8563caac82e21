//! An old disk once brought back a write that the others had given up, and one liar then made them
//! drop the acknowledged one.

use std::fs;

use crate::harness::{BLOCK_LEN, Lab, wait_until};

const GATEWAY: &str = "gateway-0";
const PREPARED: [&str; 4] = ["server-0", "server-2", "server-3", "server-4"];
/// Server 5 is the liar. It is played by a real server on two disks: it first hides the dead write,
/// and later seconds server 1.
const COMMITTED: [&str; 2] = ["server-1", "server-5"];

fn play(is_collected_meanwhile: bool, killed_at_the_end: usize) {
    let lab = Lab::up("4+2", "");
    let set_modes = |mode| {
        PREPARED
            .iter()
            .for_each(|name| drop(lab.run("lie", &[name, mode])))
    };
    let has_pending = |names: &[&str]| {
        let servers = lab.cluster.admin().unwrap().list_servers().unwrap();
        servers
            .iter()
            .all(|server| (server.pending_versions > 0) == names.contains(&server.name.as_str()))
    };
    let data_dir = |name| lab.cluster.node(name).unwrap().data_dir.unwrap();
    let kept_dir = |name| lab.cluster.directory().join(format!("kept-{name}"));
    let assert_that_nothing_is_lost = || {
        let expected = [[0xAA; BLOCK_LEN], [0; BLOCK_LEN]].concat();
        assert!(
            lab.disk().read(0, expected.len() as u32).unwrap() == expected,
            "wrong data"
        );
    };
    lab.disk().write(0, &[0xAA; BLOCK_LEN]).unwrap();
    set_modes("honest");
    lab.wait_ok();

    // The gateway dies in a write that only two servers have committed.
    set_modes("lose-commits");
    let mut disk = lab.disk();
    let writer = std::thread::spawn(move || disk.write(0, &[0xBB; BLOCK_LEN]).is_ok());
    wait_until("the write is half committed", || has_pending(&PREPARED));
    lab.cluster.kill(GATEWAY).unwrap();
    assert!(!writer.join().unwrap());

    // Those two run on empty disks for a while.
    for name in COMMITTED {
        lab.cluster.kill(name).unwrap();
        fs::rename(data_dir(name), kept_dir(name)).unwrap();
    }
    set_modes("honest");
    lab.cluster.start(&COMMITTED).unwrap();
    lab.wait_ok();
    if is_collected_meanwhile {
        lab.cluster.start(&[GATEWAY]).unwrap();
        assert_that_nothing_is_lost();
        wait_until("the write is collected", || has_pending(&[]));
        lab.cluster.kill(GATEWAY).unwrap();
    }

    for name in COMMITTED {
        lab.cluster.kill(name).unwrap();
        fs::remove_dir_all(data_dir(name)).unwrap();
        fs::rename(kept_dir(name), data_dir(name)).unwrap();
        lab.cluster.start(&[name]).unwrap();
        lab.wait_ok();
    }
    lab.cluster.start(&[GATEWAY]).unwrap();
    assert_that_nothing_is_lost();

    // The two must now hold the acknowledged value themselves.
    PREPARED[..killed_at_the_end]
        .iter()
        .for_each(|name| lab.cluster.kill(name).unwrap());
    assert_that_nothing_is_lost();
}

#[test]
fn an_old_disk_and_a_liar_do_not_bring_a_dead_write_back() {
    play(false, 2);
}

#[test]
fn an_old_disk_and_a_liar_do_not_bring_a_collected_write_back() {
    play(true, 1);
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "WouldBlock")]
fn the_block_is_then_read_beside_two_dead_servers() {
    play(true, 2);
}
