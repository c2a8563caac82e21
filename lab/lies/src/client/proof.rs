//! Runs an attack on a new volume, and checks that it did no harm.
//!
//! A server's refusals alone do not show that. So correct readers then read the block from
//! different sets of m servers and must agree, and a correct writer must be able to overwrite it.

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_control::VolumeSpec;
use stonework_map::{EXTENT_BYTES, Group, ServerId};
use stonework_protocol::Run;

use super::{HonestClient, Mode, Plan, Report, Target, attack};

/// At 4+2 these are all the sets of m servers.
const READERS: usize = 15;
const BLOCK: u64 = 3;
/// The `hoard` attack stops when it is refused. This bounds an attack that never is.
const HOARD_TIMEOUT: Duration = Duration::from_secs(120);

/// What was seen of an attack that did no harm.
#[derive(Clone, Debug)]
pub struct Proof {
    /// The attack.
    pub report: Report,
    /// The servers whose keys it held.
    pub league: Vec<String>,
    /// Whether the readers saw the liar's value. Otherwise they all saw the one before.
    pub took_effect: bool,
    /// The readers that agreed, each of which heard a different set of m servers first.
    pub readers: usize,
    /// Those of them that needed no other server.
    pub readers_within_m: usize,
    /// The writes, each read back, that a neighbour on the same servers made during the attack.
    pub neighbour_writes: u64,
    /// The longest that one of those took, with its read.
    pub neighbour_slowest: Duration,
    /// The most that any server's own resident memory grew during the attack.
    pub memory_growth_bytes: u64,
}

impl fmt::Display for Proof {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            report,
            league,
            readers,
            readers_within_m,
            neighbour_writes,
            neighbour_slowest,
            ..
        } = self;
        let company = if league.is_empty() {
            "alone".into()
        } else {
            format!("with {}", league.join(" and "))
        };
        writeln!(
            f,
            "the liar, {company}, sent {} requests and heard:",
            report.requests
        )?;
        report
            .answers
            .iter()
            .try_for_each(|(answer, count)| writeln!(f, "  {count:>8}  {answer}"))?;
        let outcome = if self.took_effect {
            "its write took effect"
        } else {
            "the block is unchanged"
        };
        writeln!(
            f,
            "{outcome}: {readers} readers got the same bytes, {readers_within_m} from their m servers alone"
        )?;
        writeln!(f, "a correct writer has overwritten the block")?;
        writeln!(
            f,
            "a neighbour wrote and read {neighbour_writes} blocks meanwhile, the slowest in {neighbour_slowest:.1?}"
        )?;
        let growth = self.memory_growth_bytes.div_ceil(1 << 20);
        writeln!(
            f,
            "the memory of no server that was watched grew by more than {growth} MiB"
        )
    }
}

/// Attacks a new volume, and fails unless all of this holds: no correct server agreed to what it
/// must refuse; readers that use different sets of m servers get the same bytes, which are the old
/// ones or the liar's; a correct writer can then overwrite the block; and a neighbour's I/O went
/// on. No server should be lying meanwhile.
pub fn prove(
    target: &Target,
    mode: Mode,
    in_league: bool,
    duration: Duration,
    seed: u64,
) -> Result<Proof> {
    let volume = format!("lie-{mode}-{:08x}", rand::random::<u32>());
    let (block_bytes, code) = (target.block_bytes, target.code);
    target.admin()?.create_volume(VolumeSpec {
        name: volume.clone(),
        size_bytes: EXTENT_BYTES,
        block_bytes,
        code,
    })?;
    let proof = prove_on(target, &volume, mode, in_league, duration, seed);
    let deleted = target.admin()?.delete_volume(&volume, true);
    proof.and_then(|proof| Ok(deleted.map(|_| proof)?))
}

fn prove_on(
    target: &Target,
    volume: &str,
    mode: Mode,
    in_league: bool,
    duration: Duration,
    seed: u64,
) -> Result<Proof> {
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    let mut honest = HonestClient::join(target, &format!("witness-{mode}"), volume)?;
    let (group, block_len) = (
        honest.group(BLOCK).clone(),
        honest.credentials.volume.block_len(),
    );
    let [before, first, second, after] = [(); 4].map(|()| random_bytes(&mut rng, block_len));
    honest.write(0, &before.repeat(Run::MAX_BYTES / block_len))?;

    let league = if in_league {
        draw_league(target, &group, &mut rng)?
    } else {
        Vec::new()
    };
    let duration = if mode == Mode::Hoard {
        HOARD_TIMEOUT
    } else {
        duration
    };
    let plan = Plan {
        mode,
        volume: volume.into(),
        block: BLOCK,
        values: [first, second],
        league,
        duration,
        seed,
    };
    let is_over = AtomicBool::new(false);
    let (report, neighbour) = std::thread::scope(|scope| {
        // Fencing the liar would fence the neighbour too.
        let neighbour = scope.spawn(|| {
            watch(
                target,
                (mode != Mode::Deposed).then_some(&mut honest),
                &is_over,
            )
        });
        let report = attack(target, &plan);
        is_over.store(true, Ordering::Relaxed);
        (report, neighbour.join())
    });
    let (report, neighbour) = (
        report?,
        neighbour.map_err(|_| anyhow!("the neighbour panicked"))??,
    );
    ensure!(report.breaches.is_empty(), "{}", report.breaches.join("; "));
    ensure!(
        !report.answers.is_empty(),
        "no server answered the liar, so nothing was tested"
    );
    ensure!(
        mode != Mode::Hoard || report.over_quota > 2 * group.code.faults(),
        "only {} servers stopped the hoarder in {HOARD_TIMEOUT:?}; it heard {:?}",
        report.over_quota,
        report.answers
    );

    let mut honest = HonestClient::join(target, &format!("witness-{mode}"), volume)?;
    let sets = late_sets(&group, &mut rng);
    let (took_effect, readers_within_m) = read_until_steady(&mut honest, &sets, &before, &report)?;
    honest.write(BLOCK, &after)?;
    for late in &sets {
        ensure!(
            honest.read(BLOCK, late)?.0 == after,
            "a correct write after the attack was not read back"
        );
    }
    let Watched {
        writes: neighbour_writes,
        slowest: neighbour_slowest,
        memory_growth_bytes,
    } = neighbour;
    let (league, readers) = (plan.league, sets.len());
    Ok(Proof {
        report,
        league,
        took_effect,
        readers,
        readers_within_m,
        neighbour_writes,
        neighbour_slowest,
        memory_growth_bytes,
    })
}

fn random_bytes(rng: &mut impl Rng, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rng.fill(&mut bytes[..]);
    bytes
}

fn draw_league(target: &Target, group: &Group, rng: &mut impl Rng) -> Result<Vec<String>> {
    let servers = target.admin()?.list_servers()?.into_iter();
    let members = servers.filter(|server| {
        group
            .members
            .iter()
            .any(|shard| shard.endpoint.key == server.key)
    });
    let members: Vec<_> = members
        .map(|server| server.name)
        .filter(|name| target.key_file(name).exists())
        .collect();
    ensure!(
        members.len() >= group.code.faults(),
        "{} lacks the keys of the block's servers",
        target.keys.display()
    );
    Ok(members
        .choose_multiple(rng, group.code.faults())
        .cloned()
        .collect())
}

/// For each reader, the 2f servers that it hears late.
fn late_sets(group: &Group, rng: &mut impl Rng) -> Vec<Vec<ServerId>> {
    let masks = (0u32..1 << group.code.width())
        .filter(|mask| mask.count_ones() as usize == 2 * group.code.faults());
    let mut masks: Vec<_> = masks.collect();
    masks.shuffle(rng);
    let servers = |mask: u32| {
        group
            .members
            .iter()
            .filter(move |shard| mask >> shard.position & 1 == 1)
    };
    masks
        .into_iter()
        .take(READERS)
        .map(|mask| servers(mask).map(|shard| shard.endpoint.server).collect())
        .collect()
}

/// A write that was committed at a few servers takes effect when a reader first meets it, so the
/// value may change from the old to each of the liar's in turn, and never back. Every reader then
/// reads again.
fn read_until_steady(
    honest: &mut HonestClient,
    sets: &[Vec<ServerId>],
    before: &[u8],
    report: &Report,
) -> Result<(bool, usize)> {
    let (mut current, mut agreeing, mut within_m) = (before, 0, 0);
    let mut unseen = report.may_have_written.iter();
    for late in sets.iter().cycle() {
        let (value, did_without) = honest.read(BLOCK, late)?;
        if value != current {
            let Some(lie) = unseen.find(|lie| value == **lie) else {
                let what = if value == before {
                    "the old value, after another had read the new"
                } else {
                    "bytes that it must never see"
                };
                bail!("a reader that heard servers {late:?} last got {what}");
            };
            (current, agreeing, within_m) = (lie, 0, 0);
        }
        (agreeing, within_m) = (agreeing + 1, within_m + usize::from(did_without));
        if agreeing == sets.len() {
            break;
        }
    }
    Ok((current != before, within_m))
}

#[derive(Default)]
struct Watched {
    writes: u64,
    slowest: Duration,
    memory_growth_bytes: u64,
}

/// Writes and reads the last blocks of the extent, and samples the servers' memory, until the
/// attack is over.
fn watch(
    target: &Target,
    mut neighbour: Option<&mut HonestClient>,
    is_over: &AtomicBool,
) -> Result<Watched> {
    let pids = &target.server_pids;
    let at_first: Vec<_> = pids.iter().map(|&pid| resident_bytes(pid)).collect();
    let mut watched = Watched::default();
    loop {
        if let Some(neighbour) = &mut neighbour {
            let (started, block_len) = (Instant::now(), neighbour.credentials.volume.block_len());
            let block = EXTENT_BYTES / block_len as u64 - 1 - watched.writes % 8;
            let value = random_bytes(&mut rand::rng(), block_len);
            neighbour.write(block, &value)?;
            ensure!(
                neighbour.read(block, &[])?.0 == value,
                "a neighbour did not read back what it wrote"
            );
            (watched.writes, watched.slowest) =
                (watched.writes + 1, watched.slowest.max(started.elapsed()));
        }
        for (&pid, at_first) in pids.iter().zip(&at_first) {
            let Some(growth) =
                resident_bytes(pid).map(|now| now.saturating_sub(at_first.unwrap_or(0)))
            else {
                bail!("the server with pid {pid} died during the attack");
            };
            watched.memory_growth_bytes = watched.memory_growth_bytes.max(growth);
        }
        if is_over.load(Ordering::Relaxed) {
            return Ok(watched);
        }
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Without the files that it has mapped, which the kernel can take back.
fn resident_bytes(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kibibytes = status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:"))?
        .trim()
        .strip_suffix(" kB")?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}
