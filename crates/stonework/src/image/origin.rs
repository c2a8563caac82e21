//! Tells whether a difference starts from a snapshot, which the snapshot's name does not.
//!
//! Each snapshot has an identity, and one that an import of a difference takes gets that of its source. So a
//! chain is known in any cluster, and can also go back to the volume that it came from. A raw image has no
//! room for an identity. So its export notes a digest of the contents, which later differences carry.

use anyhow::{Context, Result, bail};
use stonework_client::Difference;
use stonework_control::{
    ManagerClient, NodeConfig, Refusal, RefusalKind, SnapshotName, SnapshotSource, SnapshotState,
    SnapshotView,
};
use stonework_map::{Access, BLOCK_BYTES, PublicKey};
use stonework_rbd_diff::Origin;

use super::attachment::{CopyMonitor, EphemeralAttachment};
use super::parts::{self, Part};
use super::stretches_with_data;

/// The snapshot of this name, with what the manager knows of its origin.
pub(super) fn find_snapshot(
    admin: &mut ManagerClient,
    name: &SnapshotName,
) -> Result<SnapshotView> {
    let mut snapshots = admin.list_snapshots(&name.volume)?.into_iter();
    let found = snapshots.find(|it| it.name == name.snapshot && it.state == SnapshotState::Ready);
    found.with_context(|| format!("{name} has just been deleted"))
}

/// What a snapshot and all its copies have in common, and no other snapshot has.
pub(crate) fn identity(manager: &PublicKey, snapshot: &SnapshotView) -> [u8; 32] {
    if let SnapshotSource::CopyOf(identity) = snapshot.origin.source {
        return identity;
    }
    let mut hasher = blake3::Hasher::new_derive_key("stonework snapshot identity 1");
    hasher.update(&manager.0);
    hasher.update(&snapshot.id.0.to_le_bytes());
    hasher.update(&snapshot.taken_at_seconds.to_le_bytes());
    hasher.finalize().into()
}

/// A digest of what a disk reads as. It depends neither on the disk's size nor on where its holes are.
#[derive(Default)]
pub(super) struct Contents {
    data: blake3::Hasher,
    /// The bounds of the runs of blocks that are not zeros.
    bounds: blake3::Hasher,
    /// Where the last run has ended so far.
    end: u64,
}

impl Contents {
    /// Covers whole blocks, which must follow the earlier ones.
    pub fn add(&mut self, offset: u64, data: &[u8]) {
        for stretch in stretches_with_data(data, BLOCK_BYTES) {
            let start = offset + stretch.start as u64;
            if start != self.end {
                self.bounds.update(&self.end.to_le_bytes());
                self.bounds.update(&start.to_le_bytes());
            }
            self.end = offset + stretch.end as u64;
            self.data.update(&data[stretch]);
        }
    }

    pub fn digest(mut self) -> [u8; 32] {
        self.bounds.update(self.data.finalize().as_bytes());
        self.bounds.finalize().into()
    }
}

/// Refuses a difference that starts from another snapshot than this one of the same name.
pub(super) fn check_start(
    origin: &Origin,
    start: &SnapshotView,
    config: &NodeConfig,
    monitor: &mut CopyMonitor,
) -> Result<()> {
    let name = start.full_name();
    if origin.from == Some(identity(&config.manager.key, start)) {
        return Ok(());
    }
    let (finding, hint) = match (origin.from_contents, start.origin.source) {
        (Some(digest), _) if read_digest(&name, config, monitor)? == digest => return Ok(()),
        (None, SnapshotSource::Unknown) => return Ok(()),
        (Some(_), _) => ("is not", "check the file and the volume"),
        // A restored manager, here or at the source, may have forgotten what a snapshot is a copy of.
        (None, _) => (
            "is not known to be",
            "check the file and the volume; if it is a copy, which another program has made or a restored \
             manager has forgotten, give --same-start once",
        ),
    };
    let message = format!(
        "the difference starts from another volume's snapshot {}, and {name} {finding} a copy of that",
        name.snapshot
    );
    bail!(Refusal::new(RefusalKind::Invalid, message).hint(hint))
}

fn read_digest(
    name: &SnapshotName,
    config: &NodeConfig,
    monitor: &mut CopyMonitor,
) -> Result<[u8; 32]> {
    let mut attachment = EphemeralAttachment::begin(config, "compare-")?;
    attachment.attach(&name.to_string(), Access::ReadOnly, false, monitor)?;
    let snapshot = attachment.open(&name.to_string(), monitor)?;
    let size_bytes = snapshot.size_bytes();
    let read = monitor.watch(snapshot, Some(size_bytes), move |snapshot, counters| {
        let mut contents = Contents::default();
        let runs = |offset| parts::data_runs(snapshot, offset..size_bytes, Difference::Unchanged);
        parts::read_in_order(snapshot, size_bytes, counters, runs, |offset, part| {
            if let Part::Data(data) = part {
                contents.add(offset, &data);
            }
            Ok(())
        })?;
        Ok(contents.digest())
    });
    let (_, digest) = read.with_context(|| format!("cannot compare {name} with the difference"))?;
    Ok(digest)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(pieces: &[(u64, &[u8])]) -> String {
        let mut contents = Contents::default();
        for (block, values) in pieces {
            let data = Vec::from_iter(values.iter().flat_map(|&it| [it; BLOCK_BYTES]));
            contents.add(block * BLOCK_BYTES as u64, &data);
        }
        hex::encode(&contents.digest()[..8])
    }

    #[test]
    fn the_format_of_a_digest_is_pinned_and_only_what_a_disk_reads_as_counts() {
        let whole = digest(&[(0, &[0, 1, 2, 0, 3, 0])]);
        assert_eq!(whole, "bf7070ab2193f8ec");
        assert_eq!(whole, digest(&[(1, &[1]), (2, &[2]), (4, &[3])]));
        for other in [[1, 2, 0, 0, 3], [0, 1, 0, 2, 3], [0, 1, 2, 0, 4]] {
            assert_ne!(whole, digest(&[(0, &other)]));
        }
    }
}
