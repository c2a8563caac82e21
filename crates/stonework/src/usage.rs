//! `stonework df` and `stonework volume du`: the space that is used, and the space that is left.

use anyhow::{Result, bail};
use serde_json::json;
use stonework_control::{ManagerClient, Overview, Size, VolumeIo, VolumeUsage, VolumeView};

use crate::admin::Admin;
use crate::output::{say, table};

pub fn df(admin: &Admin) -> Result<()> {
    let Overview {
        status,
        usage,
        available,
        ..
    } = admin.connect()?.overview()?;
    let all = json!({ "available": available, "usage": usage, "space": status.space });
    admin.print(&all, |_| {
        let amounts = available
            .iter()
            .map(|it| format!("{} more at code {}", rounded(it.bytes), it.code));
        say!(
            "guests can write {}\n",
            Vec::from_iter(amounts).join(", or ")
        );
        let name = format!("all {}", status.volumes);
        print_usages([(name, status.space.provisioned_bytes, usage)]);
        say!(
            "\ndisks, with parity: {} taken, {} free, on the {} of {} servers that are up",
            rounded(status.space.used_bytes),
            rounded(status.space.free_bytes),
            status.servers.up,
            status.servers.total
        );
        if status.space.trashed_bytes > 0 {
            let stored = rounded(status.space.trashed_bytes);
            say!("the trash stores {stored}, which guests get when they need it");
        }
    })
}

pub fn du(admin: &Admin, manager: &mut ManagerClient, name: Option<&str>) -> Result<()> {
    let volumes = match name {
        Some(name) if let Some((volume, _)) = name.split_once('@') => bail!(
            "snapshots share their blocks, so their space is counted together\nhint: run `stonework volume du {volume}`"
        ),
        Some(name) => vec![manager.show_volume(name)?],
        None => manager.list_volumes()?,
    };
    let brief = |it: &VolumeView| json!({ "name": it.name, "size_bytes": it.size_bytes, "code": it.code, "usage": it.usage });
    admin.print(&Vec::from_iter(volumes.iter().map(brief)), |_| {
        let rows = volumes
            .iter()
            .map(|it| (it.name.clone(), it.size_bytes, it.usage));
        let size_bytes = volumes
            .iter()
            .map(|it| it.size_bytes)
            .fold(0, u64::saturating_add);
        let total = (
            "(total)".into(),
            size_bytes,
            volumes.iter().map(|it| it.usage).sum(),
        );
        print_usages(rows.chain(name.is_none().then_some(total)));
    })
}

/// Each row has a name and a size.
fn print_usages(rows: impl IntoIterator<Item = (String, u64, VolumeUsage)>) {
    let cells = |(name, size_bytes, usage): (_, _, VolumeUsage)| {
        [
            name,
            rounded(size_bytes),
            rounded(usage.used_bytes),
            rounded(usage.stored_bytes),
            rounded(usage.snapshot_bytes),
            rounded(usage.reserved_bytes),
        ]
    };
    let headings = ["VOLUME", "SIZE", "USED", "STORED", "SNAPSHOTS", "RESERVED"];
    table(headings, rows.into_iter().map(cells));
}

/// The lines of `volume show`.
pub fn describe(
    VolumeView {
        usage,
        io_per_second: io,
        ..
    }: &VolumeView,
) -> String {
    let labels = ["a read takes", "a write takes", "the limits add"];
    let means = labels
        .into_iter()
        .zip(io.mean_micros())
        .filter_map(|(label, micros)| {
            Some(format!(
                "; {label} {:.2} ms",
                micros.filter(|&it| it > 0)? as f64 / 1000.0
            ))
        });
    format!(
        "{} used, {} stored, and {} more for snapshots\n\
         {} reads/s ({}/s), {} writes/s ({}/s){}",
        rounded(usage.used_bytes),
        rounded(usage.stored_bytes),
        rounded(usage.snapshot_bytes),
        io.reads,
        rounded(io.read_bytes),
        io.writes,
        rounded(io.written_bytes),
        String::from_iter(means)
    )
}

/// The cell of `volume list`.
pub fn describe_io(io: VolumeIo) -> String {
    match io.reads + io.writes {
        0 => "-".into(),
        requests => format!(
            "{requests}/s, {}/s",
            rounded(io.read_bytes + io.written_bytes)
        ),
    }
}

pub fn rounded(bytes: u64) -> String {
    Size(bytes).rounded()
}
