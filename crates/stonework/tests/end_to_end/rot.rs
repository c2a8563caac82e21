//! Disks that rot. The damage is done to files, with no knowledge of what the store keeps where.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::seq::IndexedRandom;
use stonework_lab_harness::files_under;

use crate::harness::{Load, MIB, Region, Run, TestCluster, tool};
use crate::healing::check_that_every_server_is_whole;

const PAGE_BYTES: usize = 4096;

/// One file, and the offsets of those of its pages that hold anything.
struct Victim {
    path: PathBuf,
    file: File,
    pages: Vec<u64>,
}

fn victims(data_dir: &Path) -> Vec<Victim> {
    let open = |path: PathBuf| {
        let bytes = fs::read(&path).ok()?;
        let pages = bytes
            .chunks(PAGE_BYTES)
            .enumerate()
            .filter(|(_, page)| page.iter().any(|&byte| byte != 0));
        let pages: Vec<_> = pages
            .map(|(index, _)| (index * PAGE_BYTES) as u64)
            .collect();
        let file = File::options().read(true).write(true).open(&path).ok()?;
        (!pages.is_empty()).then_some(Victim { path, file, pages })
    };
    let mut victims: Vec<_> = files_under(data_dir).into_iter().filter_map(open).collect();
    victims.sort_by_key(|victim| std::cmp::Reverse(victim.pages.len()));
    victims
}

/// Alters some pages of every file.
fn alter_pages(victims: &[Victim], alter: fn(&mut [u8])) {
    for Victim { file, pages, .. } in victims {
        for &offset in pages.choose_multiple(&mut rand::rng(), 1 + pages.len() / 100) {
            let mut page = [0; PAGE_BYTES];
            let length = file.read_at(&mut page, offset).unwrap();
            alter(&mut page[..length]);
            file.write_all_at(&page[..length], offset).unwrap();
        }
        file.sync_all().unwrap();
    }
}

fn flip_bits(victims: &[Victim]) {
    alter_pages(victims, |page| {
        page.iter_mut().step_by(1021).for_each(|byte| *byte ^= 16)
    });
}

fn zero_pages(victims: &[Victim]) {
    alter_pages(victims, |page| page.fill(0));
}

fn truncate_files(victims: &[Victim]) {
    victims.iter().for_each(|victim| {
        victim
            .file
            .set_len(victim.pages[victim.pages.len() / 2])
            .unwrap()
    });
}

fn delete_the_largest_file(victims: &[Victim]) {
    fs::remove_file(&victims[0].path).unwrap();
}

fn delete_the_other_files(victims: &[Victim]) {
    victims[1..]
        .iter()
        .for_each(|victim| drop(fs::remove_file(&victim.path)));
}

/// Does the damage to a server that runs, then to one that was killed, then to one that stopped
/// cleanly.
fn is_repaired(damage: fn(&[Victim])) {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let mut cold = Region::filled(&mut cluster.disk(), 16 * MIB..64 * MIB);
    let load = Load::start(&cluster, 0..16 * MIB);
    for name in ["server-0", "server-2", "server-4"] {
        cluster.wait_ok();
        match name {
            "server-2" => cluster.kill(name).unwrap(),
            "server-4" => cluster.stop(name).unwrap(),
            _ => {}
        }
        damage(&victims(&cluster.data_dir(name)));
        if name != "server-0" {
            cluster.start(&[name]).unwrap();
        }
        cluster.command("scrub").succeeds();
        cold.check(&mut cluster.disk());
        assert!(
            cluster.process(name).is_some(),
            "the damage took {name} down"
        );
    }
    let mut regions = load.finish();
    regions.push(cold);
    // What was only in its memory, or in a file that is open but deleted, does not count as
    // repaired.
    cluster.wait_ok();
    cluster.kill("server-0").unwrap();
    cluster.start(&[]).unwrap();
    check_that_every_server_is_whole(&cluster, &mut regions);
}

#[test]
fn flipped_bits_are_repaired() {
    is_repaired(flip_bits);
}

#[test]
fn zeroed_pages_are_repaired() {
    is_repaired(zero_pages);
}

#[test]
fn truncated_files_are_repaired() {
    is_repaired(truncate_files);
}

#[test]
fn a_deleted_file_of_data_is_repaired() {
    is_repaired(delete_the_largest_file);
}

#[test]
fn all_other_files_deleted_are_repaired() {
    is_repaired(delete_the_other_files);
}

#[test]
fn writes_that_a_disk_acknowledged_and_dropped_are_repaired() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let (data_dir, earlier) = (cluster.data_dir("server-0"), cluster.path("earlier"));
    let mut region = Region::filled(&mut cluster.disk(), 0..32 * MIB);
    cluster.wait_ok();
    cluster.stop("server-0").unwrap();
    tool("cp").arg("-a").arg(&data_dir).arg(&earlier).succeeds();
    cluster.start(&[]).unwrap();
    region.fill(&mut cluster.disk());
    cluster.wait_ok();
    cluster.stop("server-0").unwrap();

    // Every tenth page goes back to what it held before, which for a new page is nothing.
    for Victim { path, file, pages } in victims(&data_dir) {
        let old = fs::read(earlier.join(path.strip_prefix(&data_dir).unwrap())).unwrap_or_default();
        for &offset in pages.iter().skip(1).step_by(10) {
            let page = old
                .get(offset as usize..offset as usize + PAGE_BYTES)
                .unwrap_or(&[0; PAGE_BYTES]);
            file.write_all_at(page, offset).unwrap();
        }
    }
    cluster.start(&[]).unwrap();
    cluster.command("scrub").succeeds();
    check_that_every_server_is_whole(&cluster, &mut [region]);
}

/// The journal is new, the slots are three overwrites behind, and no read has found that out.
#[test]
fn a_server_with_an_old_file_of_slots_catches_up_before_it_is_in_sync() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let (slots, earlier) = (
        cluster.data_dir("server-0").join("slots-0"),
        cluster.path("earlier"),
    );
    let mut disk = cluster.disk();
    let mut region = Region::filled(&mut disk, 0..MIB);
    let restart = |meanwhile: &dyn Fn()| {
        cluster.wait_ok();
        cluster.stop("server-0").unwrap();
        meanwhile();
        cluster.start(&[]).unwrap();
        cluster.wait_ok();
    };

    restart(&|| _ = fs::copy(&slots, &earlier).unwrap());
    for _ in 0..3 {
        region.fill(&mut disk);
        restart(&|| {});
    }
    restart(&|| _ = fs::copy(&earlier, &slots).unwrap());

    // A read now needs its fragments, and too few servers are left to rebuild them.
    for name in ["server-4", "server-5"] {
        cluster.kill(name).unwrap();
    }
    region.check(&mut disk);
}

#[test]
fn a_scrub_succeeds_only_if_every_member_has_read_its_data() {
    let cluster = TestCluster::up("--servers 6 --size 8M");
    Region::filled(&mut cluster.disk(), 0..4 * MIB);
    cluster.kill("server-0").unwrap();
    (cluster.command("scrub")).fails_with("the data of server-0 has not been checked");

    cluster.start(&["server-0"]).unwrap();
    let said = cluster.command("scrub").succeeds();
    assert!(said.contains("scrubbed 6 servers"), "{said}");
}
