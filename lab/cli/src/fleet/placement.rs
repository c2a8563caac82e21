//! What the manager's placement of a running fleet comes to: fill, peers, and the risk from
//! compromised servers.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stonework_control::{ManagerClient, RefusalKind, Role};
use stonework_map::{Access, Code, GroupId, ServerId};

use crate::fleet::plan::Plan;
use crate::fleet::populate::create;

const COMPROMISED: [usize; 8] = [2, 3, 4, 5, 6, 10, 20, 30];
const DRAWS: u32 = 1_000_000;
/// Such a volume is so large that it goes to the emptiest groups, as many as a volume may have, and
/// leaves them the fullest.
const PROBE_BYTES: u64 = 1 << 50;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// What `fleet plan` printed
    #[arg(long)]
    plan: PathBuf,
    /// Each one's pool of groups is filled, for good, by volumes that are deleted again
    #[arg(long, value_delimiter = ',', default_value = "4+2,8+2,8+4,16+4")]
    codes: Vec<Code>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Pool {
    pub code: Code,
    pub servers: usize,
    pub groups: usize,
    pub most_peers: usize,
    /// The least and the most that volumes could put on a server, as shares of the mean.
    pub fill: Option<(f64, f64)>,
    pub risks: Vec<Risk>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Risk {
    /// How many servers are compromised, drawn at random.
    pub compromised: usize,
    /// The share of the draws in which some group has more than f of them.
    pub chance: f64,
    /// The mean share of the groups, and so of the data, that has more than f of them.
    pub share_of_data: f64,
}

type Groups = BTreeMap<GroupId, Vec<ServerId>>;

pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    let plan = Plan::load(&arguments.plan)?;
    let mut admin = plan.admin()?;
    let servers: Vec<_> = admin
        .list_servers()?
        .iter()
        .map(|server| server.id)
        .collect();
    let mut pools = Vec::new();
    for &code in &arguments.codes {
        let groups = find_groups(&plan, &mut admin, code)?;
        let mut seats = BTreeMap::<_, Vec<_>>::new();
        for (&group, members) in &groups {
            members
                .iter()
                .for_each(|&server| seats.entry(server).or_default().push(group));
        }
        let peers = |own: &Vec<GroupId>| {
            own.iter()
                .flat_map(|group| &groups[group])
                .collect::<BTreeSet<_>>()
                .len()
                - 1
        };
        let seats_by_server: Vec<_> = servers
            .iter()
            .map(|server| seats.remove(server).unwrap_or_default())
            .collect();
        let counts = COMPROMISED
            .into_iter()
            .filter(|&count| count <= servers.len());
        pools.push(Pool {
            code,
            servers: servers.len(),
            groups: groups.len(),
            most_peers: seats_by_server
                .iter()
                .filter(|own| !own.is_empty())
                .map(peers)
                .max()
                .unwrap_or(0),
            fill: fill(&mut admin, &seats_by_server)?,
            risks: counts
                .map(|count| risk(&seats_by_server, groups.len(), code, count))
                .collect(),
        });
    }
    println!("{}", serde_json::to_string(&pools)?);
    Ok(())
}

/// Finds the groups of a code. Only a client's credentials name a group's members, so this makes
/// and opens volumes until one brings no new group.
fn find_groups(plan: &Plan, admin: &mut ManagerClient, code: Code) -> Result<Groups> {
    const NODE: &str = "surveyor";
    admin.add_node(NODE, plan.key(NODE).public(), Role::Client)?;
    let mut node = ManagerClient::new(plan.key(NODE), plan.manager()?);
    let (mut groups, mut names) = (Groups::new(), Vec::new());
    loop {
        let name = match create(admin, format!("probe-{}", names.len()), PROBE_BYTES, code) {
            Err(error) if error.refusal() == Some(RefusalKind::NoPlacement) => break,
            created => created?.name,
        };
        admin.attach(&name, NODE, Access::ReadOnly, false)?;
        let known = groups.len();
        for group in node.find(&name)?.credentials.groups {
            groups.insert(
                group.id,
                group
                    .members
                    .iter()
                    .map(|seat| seat.endpoint.server)
                    .collect(),
            );
        }
        names.push(name);
        if groups.len() == known {
            break;
        }
    }
    names
        .iter()
        .try_for_each(|name| admin.purge_volume(name, true).map(drop))?;
    Ok(groups)
}

fn fill(admin: &mut ManagerClient, seats: &[Vec<GroupId>]) -> Result<Option<(f64, f64)>> {
    let mut bytes = BTreeMap::<GroupId, f64>::new();
    for volume in admin.list_volumes()? {
        let share = volume.size_bytes as f64 / volume.groups.len() as f64;
        volume
            .groups
            .iter()
            .for_each(|&group| *bytes.entry(group).or_default() += share);
    }
    let fills: Vec<f64> = seats
        .iter()
        .map(|own| own.iter().filter_map(|group| bytes.get(group)).sum())
        .collect();
    let mean = fills.iter().sum::<f64>() / fills.len() as f64;
    let shares = || fills.iter().map(|fill| fill / mean);
    Ok((mean > 0.0).then(|| {
        (
            shares().fold(f64::MAX, f64::min),
            shares().fold(0.0, f64::max),
        )
    }))
}

fn risk(seats: &[Vec<GroupId>], groups: usize, code: Code, compromised: usize) -> Risk {
    let mut rng = rand::rng();
    let mut taken = Vec::<GroupId>::new();
    let mut bad_draws = 0;
    let mut bad_groups = 0;
    for _ in 0..DRAWS {
        taken.clear();
        taken.extend(
            rand::seq::index::sample(&mut rng, seats.len(), compromised)
                .iter()
                .flat_map(|it| &seats[it]),
        );
        taken.sort_unstable();
        let broken = taken
            .chunk_by(|left, right| left == right)
            .filter(|liars| liars.len() > code.faults())
            .count();
        (bad_draws, bad_groups) = (bad_draws + u32::from(broken > 0), bad_groups + broken);
    }
    let chance = f64::from(bad_draws) / f64::from(DRAWS);
    let broken = bad_groups as f64 / f64::from(DRAWS);
    Risk {
        compromised,
        chance,
        share_of_data: broken / groups.max(1) as f64,
    }
}
