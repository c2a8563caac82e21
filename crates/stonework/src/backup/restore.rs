//! Reads back-ups: into a new volume, or only to check them.

use std::io::{BufReader, Read};

use anyhow::{Context, Result};
use stonework_backup::{Manifest, Repository, Series};
use stonework_control::Size;
use stonework_map::Code;
use stonework_rbd_diff::Reader;

use crate::image::{NewVolume, OpenedImport};
use crate::progress::Progress;

/// An import that makes the volume `name` of a back-up.
pub fn import_of(
    repository: &Repository,
    (series, backup): (&Series, &Manifest),
    name: String,
    code: Option<Code>,
) -> Result<OpenedImport> {
    let open = |link| Box::new(repository.read(series, link)) as Box<dyn Read + Send>;
    let streams = series.chain(backup)?.into_iter().map(open).collect();
    let volume = NewVolume {
        size_bytes: Some(backup.disk.size_bytes),
        block_bytes: backup.disk.block_bytes,
        code,
    };
    Ok(OpenedImport::of_chain(name, volume, streams))
}

/// Reads and checks all that a restore would. Returns how many bytes that is.
pub fn verify(repository: &Repository, series: &Series, backup: &Manifest) -> Result<u64> {
    let chain = series.chain(backup)?;
    let total_bytes: u64 = chain.iter().map(|it| it.stream_bytes).sum();
    let (mut bar, mut done_bytes) = (Progress::new(), 0);

    for link in chain {
        let count = |bytes| {
            done_bytes += bytes as u64;
            let permille = 1000.0 * done_bytes as f64 / total_bytes as f64;
            bar.show(permille as u16, &Size(done_bytes).rounded());
        };
        let stream = Counted(repository.read(series, link), count);
        (Reader::new(BufReader::with_capacity(1 << 20, stream)).and_then(|mut it| it.check()))
            .with_context(|| {
                format!(
                    "back-up {} is not whole\nhint: make a new one with `stonework backup create {} --full`",
                    link.id.number, link.disk.name
                )
            })?;
    }
    Ok(total_bytes)
}

/// A reader that tells how much each read has given.
struct Counted<R, F>(R, F);

impl<R: Read, F: FnMut(usize)> Read for Counted<R, F> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.0.read(buffer).inspect(|&bytes| self.1(bytes))
    }
}
