//! Reads back-ups: into a new volume, or only to check them.

use std::io::{BufReader, Read};

use anyhow::{Context, Result, anyhow, bail};
use stonework_backup::{Manifest, Repository, Series};
use stonework_control::{Refusal, RefusalKind, Size};
use stonework_map::Code;
use stonework_rbd_diff::Reader;

use crate::image::{NewVolume, OpenedImport};
use crate::progress::Progress;

/// The back-up with this number, or else the newest. A damaged one is never passed over in silence.
pub fn find<'a>(series: &'a Series, name: &str, number: Option<u64>) -> Result<&'a Manifest> {
    let number = number.unwrap_or(series.highest_number());
    let hint = format!("`stonework backup list {name}` shows the others");
    match series.backups().rfind(|it| it.id.number == number) {
        Some(backup) => Ok(backup),
        None if series.damaged().any(|it| it.number == number) => Err(anyhow!(
            "the bucket has damaged the manifest of back-up {number} of {name}\nhint: {hint}"
        )),
        None if series.highest_number() == 0 => {
            let message = format!("the bucket has no back-up of {name}");
            bail!(Refusal::new(RefusalKind::NotFound, message).hint("see `stonework backup list`"))
        }
        None => {
            let message = format!("the bucket has no back-up {number} of {name}");
            bail!(Refusal::new(RefusalKind::NotFound, message).hint(hint))
        }
    }
}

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
