//! `stonework volume`: creates, changes, attaches and deletes volumes. `import` and `export` are in
//! [`crate::image`].

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand, ValueEnum};
use stonework_control::units::parse_seconds;
use stonework_control::{
    AttachmentView, CodeChoice, Error, ManagerClient, NewSize, NodeView, Placement, Refusal,
    RefusalKind, Role, ShutOut, Size, Status, VolumeSpec, VolumeView, Waiting,
};
use stonework_gateway::guest_uri;
use stonework_map::{Access, Code, Limits};

use crate::admin::Admin;
use crate::clones;
use crate::image;
use crate::libvirt;
use crate::limits;
use crate::output::{say, table};
use crate::subject;
use crate::trash;
use crate::usage;

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Subcommand)]
enum Command {
    /// Create a thin volume. Where disks have room, servers set some aside for it while it is open
    Create {
        /// The volume's name, made of letters, digits, '-', '_' and '.'
        name: String,
        /// Its size, such as 20G or 16T
        #[arg(long)]
        size: Size,
        /// The erasure code, m+2f: each block is stored on m+2f servers, of which any m can recover
        /// it and up to f may lie [default: 4+2, or 8+4 from 13 failure domains, or 16+4 from 21]
        #[arg(long)]
        code: Option<Code>,
        /// From 4K to 64K. A write is atomic for each block. Larger blocks save no space
        #[arg(long, value_name = "SIZE", default_value = "4K")]
        block_size: Size,
        #[command(flatten)]
        placement: PlacementArguments,
    },
    /// Create a volume with a snapshot's contents. It takes no space until it is written
    Clone(clones::CloneArguments),
    /// Copy all that a clone shares with its parent. Its guest carries on
    Flatten(clones::FlattenArguments),
    /// Get a volume back whose log has lost too many servers. Its latest writes may be lost
    Salvage {
        /// The volume
        name: String,
        /// Accept the loss. Without this, the command only says what may be lost
        #[arg(long)]
        force: bool,
    },
    /// List the volumes
    List,
    /// Show one volume and its attachments
    Show {
        /// The volume
        name: String,
    },
    /// Show the space that volumes and their snapshots use
    Du {
        /// The volume [default: all]
        name: Option<String>,
    },
    /// Grow a volume, and spread it over more servers if it needs them. A client sees the new size when
    /// it next connects
    Resize {
        /// The volume
        name: String,
        /// Its new size, such as 80G; or how much to add, such as +10G
        #[arg(long, allow_hyphen_values = true)]
        size: NewSize,
        /// Grow it even if its servers could not hold it when full
        #[arg(long)]
        force: bool,
        /// Hang up on the clients that have a smaller size. A QEMU with `reconnect-delay` connects again,
        /// and then obeys `block_resize`. Any other client loses its disk
        #[arg(long)]
        reconnect: bool,
        /// How long to wait for the servers and gateways to confirm the size; 0 does not wait
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
        wait: u64,
    },
    /// Change a volume's rate limits, even while it is in use. They apply separately to each node
    /// that it is attached to
    #[command(arg_required_else_help = true)]
    Limit {
        /// The volume
        name: String,
        #[command(flatten)]
        limits: limits::Arguments,
    },
    /// Give a volume another name, even while it is in use. Its URIs stay the same
    Rename {
        /// The volume
        old: String,
        /// Its new name
        new: String,
        /// How long to wait for the servers to confirm that; 0 does not wait
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
        wait: u64,
    },
    /// Put a volume and its snapshots into the trash, which keeps them for a day while there is room. Once
    /// this has succeeded, no host can use it, and its name is free
    Delete(trash::Delete),
    /// Let a gateway serve a volume, and print its secret URI; or let a library client open it
    Attach(Attach),
    /// Copy a raw image into a volume, skipping blocks of zeros
    Import(image::ImportArguments),
    /// Copy a volume or a snapshot into a raw image, keeping its holes
    Export(image::ExportArguments),
    /// Write what has changed between two snapshots, in the format of Ceph's `rbd export-diff`
    ExportDiff(image::ExportDiff),
    /// Apply such a difference to a volume, and take the snapshot that it ends in
    ImportDiff(image::ImportDiff),
    /// Detach a volume from one node, or from all. Once this has succeeded, no write that they send
    /// is acknowledged
    Detach {
        /// The volume, or a snapshot as VOL@SNAP
        name: String,
        /// The gateway or library client [default: all of them]
        #[arg(long, alias = "gateway")]
        node: Option<String>,
        /// How long to wait for the servers to confirm that; 0 does not wait
        #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
        wait: u64,
    },
}

#[derive(Args)]
pub struct PlacementArguments {
    /// The gateway or library client that will use the volume. In a large cluster, the volume
    /// then shares the servers of that node's other volumes. One that is attached while it is
    /// empty does so anyway
    #[arg(long, value_name = "NODE")]
    near: Option<String>,
    /// The size that the volume may reach. It gets the servers for that at once, and not as it grows
    #[arg(long, value_name = "SIZE")]
    grow_to: Option<Size>,
    #[command(flatten)]
    limits: limits::Arguments,
    /// Let the servers store what guests write as it is. This cannot be changed later
    #[arg(long)]
    no_encryption: bool,
}

impl PlacementArguments {
    pub fn with(self, code: CodeChoice) -> Placement {
        Placement {
            near: self.near,
            grow_to_bytes: self.grow_to.map_or(0, |size| size.0),
            limits: self.limits.over(Limits::default()),
            is_plain: self.no_encryption,
            code,
        }
    }
}

#[derive(Args)]
struct Attach {
    /// The volume, or a snapshot as VOL@SNAP
    name: String,
    /// The gateway or library client [default: the only gateway]
    #[arg(long, alias = "gateway")]
    node: Option<String>,
    /// What the node may do with the volume [default: exclusive, and read-only for a snapshot]
    #[arg(long, value_enum)]
    mode: Option<Mode>,
    /// For a live migration: read while the present writer carries on, and take the volume over at
    /// the first write
    #[arg(long, conflicts_with = "mode")]
    standby: bool,
    /// Take the volume over from conflicting writers, also on this node, or change the mode. They
    /// are fenced, so no further write of theirs is acknowledged
    #[arg(long)]
    force: bool,
    /// With --mode shared: the process that opens the URI is the guest itself, as a QEMU is and a storage
    /// daemon is not. If it is shut out, a new process may then take its place. --libvirt implies this
    #[arg(long)]
    guest: bool,
    /// In place of the URI, print libvirt's XML for a virtio disk of this name, such as vda
    #[arg(long, value_name = "DISK", value_parser = libvirt::parse_target)]
    libvirt: Option<String>,
    /// How long to wait for the gateway to serve the volume, or for a takeover to hold; 0 does not wait
    #[arg(long, default_value_t = 60, value_name = "TIME", value_parser = parse_seconds)]
    wait: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum Mode {
    /// Be the only writer
    Exclusive,
    /// Be one of several writers, of whole sectors
    Shared,
    /// Only read
    ReadOnly,
}

impl Command {
    /// The name of the existing volume that the command is about.
    fn subject(&mut self) -> Option<&mut String> {
        match self {
            Self::Create { .. } | Self::List | Self::Delete(_) => None,
            Self::Du { name } => name.as_mut(),
            Self::Clone(it) => Some(&mut it.source.volume),
            Self::ExportDiff(it) => Some(&mut it.name.volume),
            Self::Flatten(clones::FlattenArguments { name, .. })
            | Self::Salvage { name, .. }
            | Self::Show { name }
            | Self::Resize { name, .. }
            | Self::Limit { name, .. }
            | Self::Rename { old: name, .. }
            | Self::Attach(Attach { name, .. })
            | Self::Import(image::ImportArguments { name, .. })
            | Self::Export(image::ExportArguments { name, .. })
            | Self::ImportDiff(image::ImportDiff { name, .. })
            | Self::Detach { name, .. } => Some(name),
        }
    }
}

pub fn run(Arguments { mut command, admin }: Arguments) -> Result<()> {
    let mut manager = admin.connect()?;
    let meant = match command.subject() {
        Some(name) => subject::keep_to(&mut manager, name)?,
        None => None,
    };
    match command {
        Command::Create {
            name,
            size,
            code,
            block_size,
            placement,
        } => {
            let block_bytes = block_size
                .0
                .try_into()
                .ok()
                .context("a block size is 4K, 8K, 16K, 32K or 64K")?;
            let spec = VolumeSpec {
                name,
                size_bytes: whole_blocks(size, block_bytes),
                block_bytes,
                code: code.unwrap_or_default(),
            };
            let placement = placement.with(CodeChoice::for_new_volume(code));
            let volume = manager.place_volume(spec, placement)?;
            admin.print(&volume, |volume| {
                say!("created {}: {}", volume.name, describe(volume))
            })
        }
        Command::Clone(arguments) => clones::clone(&admin, &mut manager, arguments),
        Command::Salvage { name, force } => admin.print(&manager.salvage_volume(&name, force)?, |_| {
            say!("began to salvage {name}; its latest writes may be missing, so check its file system")
        }),
        Command::Flatten(arguments) => clones::flatten(&admin, &mut manager, arguments),
        Command::List => admin.print(&manager.list_volumes()?, |volumes| {
            table(
                [
                    "NAME",
                    "SIZE",
                    "CODE",
                    "BLOCK",
                    "ENCRYPTED",
                    "USED",
                    "SNAPSHOTS",
                    "I/O",
                    "ATTACHED TO",
                ],
                volumes.iter().map(row),
            );
        }),
        Command::Du { name } => usage::du(&admin, &mut manager, name.as_deref()),
        Command::Show { name } => admin.print(&manager.show_volume(&name)?, show),
        Command::Resize {
            name,
            size,
            force,
            reconnect,
            wait,
        } => {
            let block_bytes = manager.show_volume(&name)?.block_bytes;
            let bytes = |size| whole_blocks(size, block_bytes);
            let volume = match size {
                NewSize::Exactly(size) => manager.resize_volume(&name, bytes(size), force)?,
                NewSize::LargerBy(size) => manager.grow_volume(&name, bytes(size), force)?,
            };
            manager.keep_to(&volume);
            let mut finish = || {
                if reconnect {
                    manager.reconnect_clients(&name)?;
                }
                await_confirmation(wait, || manager.check_settings(&volume, true))
            };
            finish().with_context(|| {
                let bytes = volume.size_bytes;
                format!("{name} has grown, so repeat this only with --size {bytes}")
            })?;
            admin.print(&volume, |it| say!("{name} is now {}", Size(it.size_bytes)))
        }
        Command::Limit { name, limits } => {
            let volume = manager.change_limits(&name, |old| limits.over(old))?;
            await_settings(&mut manager, &volume)?;
            admin.print(&volume, |volume| {
                say!("{name}: {}", limits::describe(volume))
            })
        }
        Command::Rename { old, new, wait } => {
            let volume = manager.rename_volume(&old, &new)?;
            await_confirmation(wait, || manager.check_name(&volume))?;
            admin.print(&volume, |_| say!("{old} is now {new}"))
        }
        Command::Delete(arguments) => trash::delete(&admin, &mut manager, arguments),
        Command::Attach(arguments) => attach(&admin, &mut manager, arguments),
        Command::Import(arguments) => image::import(&admin, meant, arguments),
        Command::ImportDiff(import) => image::import_diff(&admin, meant, import),
        Command::ExportDiff(export) => image::export_diff(&admin, meant, export),
        Command::Export(arguments) => image::export(&admin, meant, arguments),
        Command::Detach { name, node, wait } => {
            let volume = manager.detach(&name, node.as_deref())?;
            let is_detached = |it: &str| node.as_deref().is_none_or(|node| node == it);
            let volume = await_fence(&mut manager, volume, is_detached, wait)?;
            admin.print(&volume, |_| say!("detached {name}"))
        }
    }
}

/// Rounds a size up. A small one probably lacks its unit, so it is left for the manager to refuse.
pub fn whole_blocks(Size(bytes): Size, block_bytes: u32) -> u64 {
    let rounded = bytes.checked_next_multiple_of(block_bytes.into());
    rounded.filter(|_| bytes >= 1 << 20).unwrap_or(bytes)
}

fn undone(name: &str, message: String) -> Refusal {
    Refusal::new(RefusalKind::Overtaken, message).hint(format!(
        "see `stonework volume show {name}`, and run the command again"
    ))
}

/// The manager has only signed the new fence, and the servers go on serving the old writers until
/// they hear of it. Until then a manager on an old copy can undo the change, and would say that the
/// fence before it holds.
pub fn await_fence(
    manager: &mut ManagerClient,
    mut volume: VolumeView,
    is_detached: impl Fn(&str) -> bool,
    wait_seconds: u64,
) -> Result<VolumeView> {
    let (started, name) = (Instant::now(), volume.name.clone());
    manager.keep_to(&volume);
    let _waiting = Waiting::because(format!(
        "too few servers have confirmed the change to {name}"
    ));
    loop {
        if wait_seconds > 0 {
            ask_patiently(started, wait_seconds, || manager.check_last_change())?;
        }
        ensure!(
            !volume.attachments.iter().any(|it| is_detached(&it.node)),
            undone(
                &name,
                format!(
                    "the outcome of the change to {name} is unknown: the manager has put it off or lost it, or another command has undone it"
                )
            )
        );
        if volume.fence_holds || wait_seconds == 0 {
            return Ok(volume);
        }
        ensure!(
            started.elapsed().as_secs() < wait_seconds,
Refusal::new(RefusalKind::Unconfirmed, format!("the change to {name} is made, but too few servers have confirmed it in {wait_seconds} s, so an earlier writer may still write"))
.hint("see `stonework status`; each server confirms it as soon as it is back")
        );
        pause_before_asking_again(started);
        volume = ask_patiently(started, wait_seconds, || manager.show_volume(&volume.name))?;
    }
}

/// Has `end` do away with the node that has this name or key, and waits for the fences of the
/// volumes that were attached to it.
pub fn fence_node(
    manager: &mut ManagerClient,
    who: &str,
    wait_seconds: u64,
    end: impl FnOnce(&mut ManagerClient) -> Result<(), Error>,
) -> Result<()> {
    let is_meant = |node: &NodeView| node.name == who || who.parse().ok() == Some(node.key);
    let node = manager.list_nodes()?.into_iter().find(is_meant);
    let mut volumes = Vec::new();
    if let Some(node) = (node.as_ref()).filter(|node| node.volumes > 0 && wait_seconds > 0) {
        volumes = manager.list_volumes()?;
        volumes.retain(|volume| volume.attachments.iter().any(|it| it.node == node.name));
    }

    end(manager)?;
    for volume in volumes {
        let volume = manager.show_volume(&volume.name)?;
        let is_detached = |it: &str| node.as_ref().is_some_and(|node| node.name == it);
        await_fence(manager, volume, is_detached, wait_seconds)?;
    }
    Ok(())
}

pub const SETTINGS_SECONDS: u64 = 60;

/// Waits until the last change to the volume's name, limits or flattening would outlast the manager's database.
pub fn await_settings(manager: &mut ManagerClient, volume: &VolumeView) -> Result<()> {
    await_confirmation(SETTINGS_SECONDS, || manager.check_settings(volume, false))
}

/// Waits until the right that the last change has ended would stay so on a snapshot of the manager's disk.
pub fn await_end_of_right(manager: &mut ManagerClient, wait_seconds: u64) -> Result<()> {
    await_confirmation(wait_seconds, || manager.check_last_change())
}

/// Repeats `check` for as long as it says that too few servers have confirmed a change.
pub fn await_confirmation(
    wait_seconds: u64,
    check: impl FnMut() -> Result<(), Error>,
) -> Result<()> {
    if wait_seconds > 0 {
        ask_patiently(Instant::now(), wait_seconds, check)?;
    }
    Ok(())
}

/// Repeats a question, while there is time, for as long as the manager is away or cannot yet say yes.
pub fn ask_patiently<T>(
    started: Instant,
    wait_seconds: u64,
    mut ask: impl FnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    use RefusalKind::{NotLeader, Unavailable, Unconfirmed};

    let may_pass = |error: &Error| {
        matches!(error, Error::Unreachable { .. })
            || matches!(error.refusal(), Some(NotLeader | Unavailable | Unconfirmed))
    };
    let mut waiting = None;
    loop {
        match ask() {
            Err(error) if may_pass(&error) && started.elapsed().as_secs() < wait_seconds => {
                waiting
                    .get_or_insert_with(|| Waiting::because(&error))
                    .update(&error);
                pause_before_asking_again(started)
            }
            outcome => return outcome,
        }
    }
}

fn pause_before_asking_again(started: Instant) {
    let pause = started.elapsed() / 4;
    std::thread::sleep(pause.clamp(Duration::from_millis(2), Duration::from_millis(200)));
}

fn attach(
    admin: &Admin,
    manager: &mut ManagerClient,
    Attach {
        name,
        node,
        mode,
        standby,
        force,
        guest,
        libvirt,
        wait,
    }: Attach,
) -> Result<()> {
    let gateways: Vec<_> = manager
        .list_nodes()?
        .into_iter()
        .filter(|node| node.role == Role::Gateway)
        .collect();
    let node = node.map_or_else(|| only_gateway(&gateways), Ok)?;
    let access = match mode {
        None if name.contains('@') => Access::ReadOnly,
        None | Some(Mode::Exclusive) => Access::Exclusive,
        Some(Mode::Shared) => Access::Shared,
        Some(Mode::ReadOnly) => Access::ReadOnly,
    };
    // A library client opens the volume when it likes.
    let gateway = gateways.iter().find(|gateway| gateway.name == node);
    let waits = wait > 0 && gateway.is_some();
    ensure!(
        libvirt.is_none() || waits && !admin.json,
        Refusal::new(
            RefusalKind::Invalid,
            "--libvirt waits for a gateway's address, and prints it as XML"
        )
        .hint("name a gateway of `stonework node list`, and give neither --json nor --wait 0")
    );
    ensure!(
        !guest || access == Access::Shared && !admin.json,
        Refusal::new(
            RefusalKind::Invalid,
            "--guest changes the URI that is printed for a sharer"
        )
        .hint("give --mode shared, and not --json")
    );
    let is_guest = access == Access::Shared && (guest || libvirt.is_some());
    // A takeover cannot be undone, since its fence is for good.
    let is_undoable = waits
        && !force
        && (manager.show_volume(&name)?.attachments.iter()).all(|it| it.node != node);
    let mut volume = if standby {
        manager.attach_standby(&name, &node, force)?
    } else {
        manager.attach(&name, &node, access, force)?
    };
    manager.keep_to(&volume);
    // That the node serves the volume shows no fence, since it may have done so as a standby.
    if force {
        volume = await_fence(manager, volume, |_| false, wait)?;
    }
    let undo_after = is_undoable.then(|| manager.count_changes().ok()).flatten();
    let _waiting = Waiting::because(match gateway {
        Some(gateway) if !gateway.up => format!("{node} is down, and has yet to serve {name}"),
        _ => format!("{node} has yet to serve {name}"),
    });
    let started = Instant::now();
    loop {
        let attachment = volume
            .attachments
            .iter()
            .find(|attachment| attachment.node == node);
        let attachment = attachment.ok_or_else(|| {
            undone(
                &name,
                format!("{name} was detached from {node} by someone else"),
            )
        })?;
        // A standby may take over between two questions. A manager that has lost the change may show the same.
        let has_taken_over =
            standby && !attachment.standby && attachment.access == Access::Exclusive;
        if has_taken_over {
            ask_patiently(started, wait, || manager.check_last_change())?;
        }
        ensure!(
            has_taken_over
                || attachment.standby == standby && (standby || attachment.access == access),
            undone(
                &name,
                format!(
                    "{name} is attached to {node} in another mode: the manager has lost the change, or another command has undone it"
                )
            )
        );
        if let Some(shut_out) = &attachment.shut_out {
            let text = shut_out.explain(&name, &node);
            if *shut_out == ShutOut::Remote {
                undo_after.map(|it| manager.undo_attach(&name, &node, it));
                bail!(Refusal::new(RefusalKind::Invalid, text));
            }
            drop(writeln!(std::io::stderr(), "warning: {text}"));
        }
        if attachment.serving || !waits {
            let uri = (attachment.uri.clone()).map(|it| if is_guest { guest_uri(&it) } else { it });
            let address = match (&uri, &libvirt) {
                (Some(uri), Some(target)) => Some(libvirt::disk(uri, access, target)?),
                (uri, _) => uri.clone(),
            };
            return admin.print(&volume, |_| match &address {
                Some(address) => say!("{address}"),
                // A script takes whatever is on standard output for the URI.
                None => drop(writeln!(std::io::stderr(), "attached {name} to {node}")),
            });
        }
        if started.elapsed().as_secs() >= wait {
            let obstacles = obstacles_to_opening(manager, &node);
            let is_undone =
                undo_after.is_some_and(|it| manager.undo_attach(&name, &node, it).is_ok());
            let (kind, outcome) = match is_undone {
                true => (RefusalKind::Unavailable, "so the volume is detached again"),
                false => (
                    RefusalKind::Unconfirmed,
                    "but the volume stays attached to it",
                ),
            };
            let message = format!("{node} has not begun to serve {name} in {wait} s, {outcome}");
            bail!(match obstacles {
                Some(said) => Refusal::new(kind, format!("{message}; it runs, but {said}"))
                    .hint("see `stonework status`"),
                None => Refusal::new(kind, message).hint(
                    "check that it runs (`stonework node list`), its log, and `stonework status`"
                ),
            });
        }
        pause_before_asking_again(started);
        volume = ask_patiently(started, wait, || manager.show_volume(&name))?;
    }
}

/// What the status has to say, if the gateway is up and so not itself to blame.
fn obstacles_to_opening(manager: &mut ManagerClient, gateway: &str) -> Option<String> {
    let nodes = manager.list_nodes().ok()?;
    nodes.iter().find(|it| it.name == gateway && it.up)?;
    let status = manager.status().ok()?;
    let shortages = status
        .notes
        .into_iter()
        .filter(|it| it.contains(Status::LOG_SHORTAGE));
    shortages.chain(status.reasons).next()
}

fn only_gateway(gateways: &[NodeView]) -> Result<String> {
    match gateways {
        [only] => Ok(only.name.clone()),
        [] => bail!(
            "this cluster has no gateway\nhint: let one join with `stonework token gateway NAME`"
        ),
        [first, ..] => bail!(
            "this cluster has {} gateways\nhint: choose one, as in --node {}; `stonework node list` shows them",
            gateways.len(),
            first.name
        ),
    }
}

pub fn describe(volume: &VolumeView) -> String {
    format!(
        "{}, code {}, blocks of {}",
        Size(volume.size_bytes),
        volume.code,
        Size(volume.block_bytes.into())
    )
}

fn mode(attachment: &AttachmentView) -> &'static str {
    match attachment.access {
        _ if attachment.standby => "standby",
        Access::Exclusive => "exclusive",
        Access::Shared => "shared",
        Access::ReadOnly => "read-only",
    }
}

fn row(volume: &VolumeView) -> [String; 9] {
    let nodes: Vec<_> = volume
        .attachments
        .iter()
        .map(|attachment| format!("{} ({})", attachment.node, mode(attachment)))
        .collect();
    [
        volume.name.clone(),
        Size(volume.size_bytes).to_string(),
        volume.code.to_string(),
        Size(volume.block_bytes.into()).to_string(),
        if volume.encrypted { "yes" } else { "no" }.into(),
        usage::rounded(volume.usage.used_bytes),
        usage::rounded(volume.usage.snapshot_bytes),
        usage::describe_io(volume.io_per_second),
        if nodes.is_empty() {
            "-".into()
        } else {
            nodes.join(", ")
        },
    ]
}

fn show(volume: &VolumeView) {
    say!("{}: {}", volume.name, describe(volume));
    if let Some(parent) = clones::describe_parent(volume) {
        say!("{parent}");
    }
    say!("{}encrypted", if volume.encrypted { "" } else { "not " });
    say!("{}", limits::describe(volume));
    if !volume.name.contains('@') {
        say!("{}", usage::describe(volume));
    }
    say!(
        "id {}, generation {}, in {} groups\n",
        volume.id,
        volume.generation,
        volume.groups.len()
    );
    if volume.attachments.is_empty() {
        return say!("not attached");
    }
    let rows = volume.attachments.iter().map(|attachment| {
        let serving = if attachment.serving { "yes" } else { "no" };
        [
            attachment.node.clone(),
            mode(attachment).into(),
            serving.into(),
            attachment.uri.clone().unwrap_or_else(|| "-".into()),
        ]
    });
    table(["ATTACHED TO", "MODE", "SERVING", "URI"], rows);
    for AttachmentView { node, shut_out, .. } in &volume.attachments {
        if let Some(shut_out) = shut_out {
            say!("\n{}", shut_out.explain(&volume.name, node));
        }
    }
}
