//! Empty, old and rotten disks.
//!
//! The lab knows nothing of the store's format, so it damages files blindly. A damaged server
//! counts as one of the f until all of the damage has been found and repaired, which a round must
//! see to before it ends.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::{Nemesis, Undo, undo};

#[derive(Clone, Copy, Debug)]
pub(super) enum Damage {
    Flip,
    Zero,
    Truncate,
    Delete,
}

/// Kills a server, changes its disk, and starts it again.
fn restart_with_disk(
    nemesis: &mut Nemesis,
    server: &str,
    change: impl FnOnce(&mut Nemesis, &Path) -> Result<()>,
) -> Result<()> {
    let disk = nemesis
        .nodes
        .node(server)?
        .data_dir
        .context("a server has a disk")?;
    nemesis.kill(&[server.into()])?;
    change(nemesis, &disk)?;
    nemesis.nodes.start(server)
}

pub(super) fn wipe(nemesis: &mut Nemesis) -> Result<Undo> {
    let server = nemesis.pick_server()?;
    restart_with_disk(nemesis, &server, |_, disk| Ok(fs::remove_dir_all(disk)?))?;
    undo(|_| Ok(()))
}

/// Puts an old copy in place of a disk: one from many rounds ago if there is one, or else one from
/// a moment ago.
pub(super) fn roll_back(nemesis: &mut Nemesis) -> Result<Undo> {
    let copy = nemesis.nodes.testbed.directory().join("old-disk");
    let server = match nemesis
        .copied
        .take()
        .filter(|server| nemesis.round.untouched.contains(server))
    {
        Some(server) => server,
        None => {
            let server = nemesis.pick_server()?;
            take_copy(nemesis, &server, &copy)?;
            nemesis.sleep_ms(500..2000);
            server
        }
    };
    nemesis.round.untouched.retain(|other| *other != server);
    restart_with_disk(nemesis, &server, |_, disk| {
        Ok(fs::remove_dir_all(disk).and_then(|()| fs::rename(&copy, disk))?)
    })?;
    if nemesis.random.random() {
        nemesis.round.follow_ups.push(Box::new(move |nemesis| {
            let server = nemesis
                .nodes
                .servers()
                .choose(&mut nemesis.random)
                .context("there are no servers")?
                .clone();
            take_copy(nemesis, &server, &copy).map(|()| nemesis.copied = Some(server))
        }));
    }
    undo(|_| Ok(()))
}

fn take_copy(nemesis: &mut Nemesis, server: &str, copy: &Path) -> Result<()> {
    if copy.exists() {
        fs::remove_dir_all(copy)?;
    }
    restart_with_disk(nemesis, server, |_, disk| {
        let copied = Command::new("cp")
            .arg("--archive")
            .arg(disk)
            .arg(copy)
            .status()?;
        ensure!(copied.success(), "cannot copy {}", disk.display());
        Ok(())
    })
}

/// Damages some files of a server, while it runs or while it is down.
pub(super) fn rot(nemesis: &mut Nemesis, damage: Damage) -> Result<Undo> {
    let server = nemesis.pick_server()?;
    let damage_files = |nemesis: &mut Nemesis, disk: &Path| {
        let files = files_under(disk);
        // One file is chosen by its size, which finds the data. Others are chosen evenly, which
        // finds the metadata.
        let large = files
            .choose_weighted(&mut nemesis.random, |(_, used_bytes)| *used_bytes)
            .ok();
        let others = nemesis.random.random_range(0..3);
        for (path, _) in files
            .choose_multiple(&mut nemesis.random, others)
            .chain(large)
        {
            // A running server may have deleted the file meanwhile.
            let outcome = damage_file(path, damage, &mut nemesis.random);
            nemesis
                .nodes
                .note(&format!("  {damage:?} {}: {outcome:?}", path.display()));
        }
        Ok(())
    };
    if nemesis.random.random() {
        restart_with_disk(nemesis, &server, damage_files)?;
    } else {
        damage_files(
            nemesis,
            &nemesis
                .nodes
                .node(&server)?
                .data_dir
                .context("a server has a disk")?,
        )?;
    }
    // Damage that lay hidden until a later round would exceed f. Some is found only by a scrub,
    // some only by a start.
    nemesis
        .round
        .follow_ups
        .push(Box::new(|nemesis| nemesis.nodes.scrub()));
    nemesis.round.follow_ups.push(Box::new(move |nemesis| {
        restart_with_disk(nemesis, &server, |_, _| Ok(()))
    }));
    nemesis
        .round
        .follow_ups
        .push(Box::new(|nemesis| nemesis.nodes.scrub()));
    undo(|_| Ok(()))
}

/// Returns each file that is not empty, with the space that it takes.
fn files_under(directory: &Path) -> Vec<(PathBuf, u64)> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(found) if found.is_dir() => files.extend(files_under(&entry.path())),
            Ok(found) if found.len() > 0 => files.push((entry.path(), found.blocks() * 512)),
            _ => {}
        }
    }
    files.sort();
    files
}

fn damage_file(path: &Path, damage: Damage, random: &mut SmallRng) -> std::io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let length = file.metadata()?.len().max(1);
    // A preallocated file is mostly holes, where damage would do nothing.
    let mut place = || {
        let guess = random.random_range(0..length);
        // SAFETY: the descriptor is open, and nothing else uses its position.
        let (data, hole) = unsafe {
            (
                libc::lseek(file.as_raw_fd(), guess as _, libc::SEEK_DATA),
                libc::lseek(file.as_raw_fd(), 0, libc::SEEK_HOLE),
            )
        };
        (
            u64::try_from(data).unwrap_or(guess % hole.max(1) as u64),
            random.random::<u32>(),
        )
    };
    match damage {
        Damage::Flip => (0..20).try_for_each(|_| {
            let ((offset, bit), mut byte) = (place(), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ 1 << (bit % 8)], offset)
        }),
        Damage::Zero => (0..3).try_for_each(|_| {
            let (offset, size) = place();
            let offset = offset - offset % 4096;
            file.write_all_at(
                &vec![0; (4096 << (size % 7)).min(length.saturating_sub(offset)) as usize],
                offset,
            )
        }),
        Damage::Truncate => file.set_len(place().0),
        Damage::Delete => fs::remove_file(path),
    }
}
