//! What the admin does: registering everyone, making volumes and attaching them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use stonework_client::{Access, Node, Runtime};
use stonework_control::{
    self as control, Health, ManagerClient, Placement, RefusalKind, Role, VolumeSpec, VolumeView,
};
use stonework_dev::wait_until;
use stonework_map::Code;

use crate::fleet::in_parallel;
use crate::fleet::plan::{
    BLOCK_BYTES, Plan, client_name, server_name, shared_name, volume_bytes, volume_name,
};
use crate::fleet::stats::Latencies;

/// The admin uses this many connections, since the manager commits once for all the requests that
/// are waiting.
const CALLERS: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Registers the nodes, makes and attaches the volumes, and prints how long each part took.
/// Repeating it changes nothing.
pub(crate) fn populate(plan: &Plan) -> Result<()> {
    let mut admin = plan.admin()?;
    let mut since = Instant::now();
    let mut lap = || {
        std::mem::replace(&mut since, Instant::now())
            .elapsed()
            .as_secs_f64()
    };
    wait_for("the manager", TIMEOUT / 10, || admin.list_servers().is_ok())?;
    add_servers(plan, 0..plan.servers)?;
    let are_up =
        |admin: &mut ManagerClient| Some(admin.list_servers().ok()?.iter().all(|server| server.up));
    wait_for("the servers to report", TIMEOUT, || {
        are_up(&mut admin) == Some(true)
    })?;
    let start_s = lap();

    for_each(plan, 0..plan.clients, |admin, client| {
        admin
            .add_node(
                &client_name(client),
                plan.key(&client_name(client)).public(),
                Role::Client,
            )
            .map(drop)
    })?;
    let volumes = plan.clients * plan.volumes_each;
    let make = |admin: &mut ManagerClient, name: String, size_bytes, near: Option<usize>| {
        let made = match near.map(client_name) {
            None => create(admin, name, size_bytes, plan.code),
            Some(node) => admin
                .place_volume(
                    spec(name.clone(), size_bytes, plan.code),
                    Placement::near(&node),
                )
                .and_then(|_| admin.attach(&name, &node, Access::Exclusive, false)),
        };
        made.map(drop).or_else(|error| {
            if error.refusal() == Some(RefusalKind::Exists) {
                Ok(())
            } else {
                Err(error)
            }
        })
    };
    for_each(plan, 0..volumes, |admin, it| {
        make(
            admin,
            volume_name(it),
            volume_bytes(it),
            plan.first_client(it),
        )
    })?;
    for_each(plan, 0..plan.shared_volumes(), |admin, it| {
        make(admin, shared_name(it), volume_bytes(0), None)
    })?;
    let create_s = lap();

    for_each(plan, 0..plan.clients, |admin, client| {
        let name = client_name(client);
        for volume in plan.own_volumes(client) {
            admin.attach(&volume_name(volume), &name, Access::Exclusive, true)?;
        }
        admin
            .attach(&plan.shared_volume(client), &name, Access::Shared, false)
            .map(drop)
    })?;
    let attach_s = lap();

    let status = admin.wait_ok(TIMEOUT, |_| {})?;
    ensure!(
        status.health == Health::Ok,
        "the cluster is {}: {:?}",
        status.health,
        status.reasons.first()
    );
    let servers = plan.servers;
    let clients = plan.clients;
    let check_s = lap();
    let times =
        json!({ "start": start_s, "create": create_s, "attach": attach_s, "check": check_s });
    let groups = groups_per_client(&mut admin)?;
    println!(
        "{}",
        json!({
            "servers": servers, "volumes": volumes, "clients": clients,
            "groups_per_client": groups, "seconds": times
        })
    );
    Ok(())
}

/// The mean number of groups that a client's own volumes are on.
fn groups_per_client(admin: &mut ManagerClient) -> Result<f64> {
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for volume in admin.list_volumes()? {
        let mut attachments = volume.attachments.into_iter();
        if let Some(holder) = attachments.find(|it| it.access == Access::Exclusive) {
            groups.entry(holder.node).or_default().extend(volume.groups);
        }
    }
    let sum: usize = groups.values().map(BTreeSet::len).sum();
    Ok(sum as f64 / groups.len().max(1) as f64)
}

pub(crate) fn add_servers(plan: &Plan, servers: Range<usize>) -> Result<()> {
    for_each(plan, servers, |admin, server| {
        let name = server_name(server);
        let domain = format!("rack-{}", plan.domain_of(server));
        admin
            .add_server(&name, plan.key(&name).public(), &domain)
            .map(drop)
    })
}

pub(crate) fn create(
    admin: &mut ManagerClient,
    name: String,
    size_bytes: u64,
    code: Code,
) -> Result<VolumeView, control::Error> {
    admin.create_volume(spec(name, size_bytes, code))
}

fn spec(name: String, size_bytes: u64, code: Code) -> VolumeSpec {
    VolumeSpec {
        name,
        size_bytes,
        block_bytes: BLOCK_BYTES as u32,
        code,
    }
}

fn for_each(
    plan: &Plan,
    items: Range<usize>,
    act: impl Fn(&mut ManagerClient, usize) -> Result<(), control::Error> + Sync,
) -> Result<()> {
    let call = |caller| {
        let mut admin = plan.admin()?;
        Ok(items
            .clone()
            .skip(caller)
            .step_by(CALLERS)
            .try_for_each(|item| act(&mut admin, item))?)
    };
    in_parallel(0..CALLERS.min(items.len()), call).map(drop)
}

fn wait_for(what: &str, timeout: Duration, mut is_done: impl FnMut() -> bool) -> Result<()> {
    ensure!(
        wait_until(timeout, POLL_INTERVAL, || Ok(is_done()))?,
        "gave up waiting for {what}\nhint: run `fleet up` on every machine, and see the logs in its --dir"
    );
    Ok(())
}

#[derive(clap::Args)]
pub(crate) struct AttachArguments {
    /// What `fleet plan` printed
    #[arg(long)]
    plan: PathBuf,
    /// How many to time
    #[arg(long, default_value_t = 1000)]
    count: usize,
}

/// Times attaches. Each new client takes the volume over from the one before, and starts without
/// any connection.
pub(crate) fn time_attaches(arguments: &AttachArguments) -> Result<()> {
    const ATTACHES_EACH: usize = 4;
    let plan = Plan::load(&arguments.plan)?;
    let mut admin = plan.admin()?;
    let runtime = Runtime::new()?;
    let mut latencies = Latencies::default();
    let batch: u32 = rand::random();
    for index in 0..arguments.count.div_ceil(ATTACHES_EACH) {
        let volume = create(
            &mut admin,
            format!("timed-{batch:x}-{index}"),
            volume_bytes(index),
            plan.code,
        )?
        .name;
        for turn in 0..ATTACHES_EACH {
            let name = format!("{volume}-{turn}");
            admin.add_node(&name, plan.key(&name).public(), Role::Client)?;
            let node = Node::new(&runtime, plan.key(&name), plan.manager()?)?;
            let started = Instant::now();
            admin.attach(&volume, &name, Access::Exclusive, true)?;
            let opened = node.open(&volume)?;
            let found = opened.read(0, BLOCK_BYTES as usize)?;
            latencies.record(started.elapsed());
            ensure!(
                found.iter().all(|&byte| usize::from(byte) == turn),
                "{name} did not read the last write"
            );
            opened.write(0, vec![turn as u8 + 1; BLOCK_BYTES as usize])?;
        }
        admin.purge_volume(&volume, true)?;
        (0..ATTACHES_EACH)
            .try_for_each(|turn| admin.remove_node(&format!("{volume}-{turn}"), true))?;
    }
    println!(
        "{}",
        json!({ "attaches": latencies.count(), "ms": latencies.percentiles() })
    );
    Ok(())
}
