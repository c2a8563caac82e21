//! Damage to a server's files, done blindly, with no knowledge of their format.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use rand::Rng;
use rand::rngs::SmallRng;
use rustix::fs::{SeekFrom, seek};

pub fn copy(disk: &Path, copy: &Path) {
    let mut command = Command::new("cp");
    command.args(["--archive", "--sparse=always"]);
    assert!(command.arg(disk).arg(copy).status().unwrap().success());
}

/// Flips bits and zeroes pages in the files under `path`. A running server may delete a file
/// meanwhile, which spares it.
pub fn rot(path: &Path, random: &mut SmallRng) {
    for entry in fs::read_dir(path).unwrap().flatten() {
        let path = entry.path();
        if path.is_dir() {
            rot(&path, random);
        } else if let Ok(file) = File::options().read(true).write(true).open(path) {
            rot_file(&file, random);
        }
    }
}

fn rot_file(file: &File, random: &mut SmallRng) {
    let length = file.metadata().unwrap().len();
    // Small files say whose disk this is, so damage to them is much like a wipe.
    let places = (length >> 18).min(200) + u64::from(length > 0 && random.random_ratio(1, 4));

    for _ in 0..places {
        let guess = random.random_range(0..length);
        let offset = seek(file, SeekFrom::Data(guess)).unwrap_or(guess);
        let mut byte = [0];
        if file.read_exact_at(&mut byte, offset).is_err() {
            continue;
        }
        match random.random() {
            true => file.write_all_at(&[byte[0] ^ 1 << (guess % 8)], offset),
            false => file.write_all_at(&[0; 4096], offset / 4096 * 4096),
        }
        .unwrap();
    }
}
