//! Runs an attack on a new volume, and checks that it did no harm.
//!
//! A server's refusals alone do not show that. So correct readers then read the block from
//! different sets of m servers and must agree, and a correct writer must be able to overwrite it.

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use itertools::Itertools;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_client::Error;
use stonework_control::VolumeSpec;
use stonework_map::{Access, Credentials, SECTOR_BYTES, ServerId};

use super::{HonestClient, Mode, Plan, Report, Target, attack};

/// At 4+2 these are all the sets of m servers.
const READERS: usize = 15;
const BLOCK: u64 = 3;
/// So many blocks are compared after an attack that may have changed any.
const SAMPLED_BLOCKS: u64 = 8;
const VOLUME_BYTES: u64 = 4 << 20;
/// So much is written before the attack.
const WRITTEN_BYTES: usize = 1 << 20;
/// A hoarder stops when it is refused. This bounds an attack that never is.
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
            "the liar, {company}, sent {} requests and {} petitions, and heard:",
            report.requests, report.petitions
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
    on_new_volume(target, &format!("lie-{mode}"), |volume| {
        prove_on(target, volume, mode, in_league, duration, seed)
    })
}

/// Attacks a volume that exists, and leaves it as it then is. It checks only that no correct server
/// agreed to what it must refuse, so the caller must judge the data.
pub fn attack_volume(
    target: &Target,
    volume: String,
    mode: Mode,
    in_league: bool,
    duration: Duration,
    seed: u64,
) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    let servers = Vec::from_iter(target.admin()?.list_servers()?.iter().map(|it| it.id));
    let league = in_league.then(|| draw_league(target, &servers, &mut rng));
    let plan = Plan {
        mode,
        volume,
        block: BLOCK,
        values: [(); 2].map(|()| random_bytes(&mut rng, target.block_bytes as usize)),
        league: league.transpose()?.unwrap_or_default(),
        duration,
        seed,
    };
    check_answers(&attack(target, &plan)?)
}

fn check_answers(report: &Report) -> Result<()> {
    ensure!(report.breaches.is_empty(), "{}", report.breaches.join("; "));
    ensure!(
        !report.answers.is_empty(),
        "no server answered the liar, so nothing was tested"
    );
    Ok(())
}

fn on_new_volume<T>(
    target: &Target,
    prefix: &str,
    work: impl FnOnce(&str) -> Result<T>,
) -> Result<T> {
    let name = format!("{prefix}-{:08x}", rand::random::<u32>());
    target.admin()?.create_volume(VolumeSpec {
        name: name.clone(),
        size_bytes: VOLUME_BYTES,
        block_bytes: target.block_bytes,
        code: target.code,
    })?;
    let outcome = work(&name);
    let deleted = target.admin()?.purge_volume(&name, true);
    outcome.and_then(|outcome| Ok(deleted.map(|_| outcome)?))
}

fn prove_on(
    target: &Target,
    volume: &str,
    mode: Mode,
    in_league: bool,
    duration: Duration,
    seed: u64,
) -> Result<Proof> {
    let (mut rng, witness) = (ChaCha8Rng::seed_from_u64(!seed), format!("witness-{mode}"));
    let mut honest = match mode.is_holder() {
        true => HonestClient::hold(target, &witness, volume)?,
        false => HonestClient::join(target, &witness, volume)?,
    };
    let block_len = target.block_bytes as usize;
    let [before, first, second, after] = [(); 4].map(|()| random_bytes(&mut rng, block_len));

    // A second sharer makes the old value an entry of the shared log, which false tags could drop.
    if !mode.is_holder() {
        target.add_client(&mode.bystander())?;
        target
            .admin()?
            .attach(volume, &mode.bystander(), Access::Shared, false)?;
        honest.await_record(|record| record.is_shared())?;
    }
    honest.write(0, &before.repeat(WRITTEN_BYTES / block_len))?;

    let league = if in_league {
        draw_league(target, &servers_of(&honest.credentials()), &mut rng)?
    } else {
        Vec::new()
    };
    let duration = if mode.is_hoarder() {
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
    let (report, neighbour) = if mode.is_holder() {
        drop(honest);
        on_new_volume(target, &format!("beside-{mode}"), |other| {
            attack_beside(target, &plan, HonestClient::hold(target, &witness, other)?)
        })?
    } else {
        attack_beside(target, &plan, honest)?
    };
    check_answers(&report)?;
    ensure!(
        mode != Mode::MalformedIndex || report.has_committed_index,
        "the index was not committed, so nothing was tested"
    );
    ensure!(
        !mode.is_hoarder() || report.over_quota > 2 * target.code.faults(),
        "only {} servers stopped the hoarder in {HOARD_TIMEOUT:?}; it heard {:?}",
        report.over_quota,
        report.answers
    );

    let (mut seen, mut lies) = (Bytes::from(before.clone()), report.may_have_written.clone());
    if !mode.is_holder() {
        let mut honest = HonestClient::join(target, &witness, volume)?;
        let sets = late_sets(&honest.credentials(), &mut rng);
        read_until_steady(&mut honest, &sets, &mut seen, &mut lies)?;

        // One sector is overwritten in the liar's log. The others must outlast its close.
        let overwritten = |value: &[u8]| [&after[..SECTOR_BYTES], &value[SECTOR_BYTES..]].concat();
        honest.write(BLOCK, &after[..SECTOR_BYTES])?;
        seen = overwritten(&seen).into();
        lies.iter_mut().for_each(|lie| *lie = overwritten(lie));
        read_until_steady(&mut honest, &sets, &mut seen, &mut lies)?;
    }

    target.admin()?.detach(volume, None)?;
    let join = || HonestClient::hold(target, &witness, volume);
    let mut honest = join()?;
    honest.await_record(|record| record.log.sharing.is_none() && !record.log.is_fenced)?;
    let sets = late_sets(&honest.credentials(), &mut rng);
    let readers_within_m = if mode.spoils_the_volume() {
        let view = read_alike(&mut honest, &sets)?;

        // The next holder has nothing cached, and reads an index that a correct one has copied.
        honest.write(SAMPLED_BLOCKS, &after)?;
        drop(honest);
        honest = join()?;
        let (blocks, within_m) = read_alike(&mut honest, &sets)?;
        ensure!(blocks == view.0, "the next holder read something else");
        seen = blocks[BLOCK as usize].clone().unwrap_or_default();
        within_m
    } else {
        read_until_steady(&mut honest, &sets, &mut seen, &mut lies)?
    };
    let took_effect = !seen.ends_with(&before[SECTOR_BYTES..]);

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

fn attack_beside(
    target: &Target,
    plan: &Plan,
    mut neighbour: HonestClient,
) -> Result<(Report, Watched)> {
    let is_over = AtomicBool::new(false);
    let (report, watched) = std::thread::scope(|scope| {
        let watcher = scope.spawn(|| watch(target, &mut neighbour, &is_over));
        let report = scope.spawn(|| attack(target, plan)).join();
        is_over.store(true, Ordering::Relaxed);
        (report, watcher.join())
    });
    Ok((
        report.map_err(|_| anyhow!("the liar panicked"))??,
        watched.map_err(|_| anyhow!("the neighbour panicked"))??,
    ))
}

/// Those that have a liar's write: the members of the log if it is shared, or else of the first group.
fn servers_of(Credentials { volume, groups, .. }: &Credentials) -> Vec<ServerId> {
    if volume.log.sharing.is_some() {
        return volume.log.members.iter().map(|seat| seat.server).collect();
    }
    let first = groups
        .iter()
        .filter(|group| group.id == volume.shares[0].group);
    let seats = first.flat_map(|group| &group.members);
    seats.map(|seat| seat.endpoint.server).collect()
}

fn draw_league(target: &Target, among: &[ServerId], rng: &mut impl Rng) -> Result<Vec<String>> {
    let servers = target.admin()?.list_servers()?.into_iter();
    let members = servers.filter(|server| among.contains(&server.id));
    let members: Vec<_> = members
        .map(|server| server.name)
        .filter(|name| target.key_file(name).exists())
        .collect();
    ensure!(
        members.len() >= target.code.faults(),
        "{} lacks the keys of the block's servers",
        target.keys.display()
    );
    Ok(members
        .choose_multiple(rng, target.code.faults())
        .cloned()
        .collect())
}

/// For each reader, the 2f servers that it hears late.
fn late_sets(credentials: &Credentials, rng: &mut impl Rng) -> Vec<Vec<ServerId>> {
    let count = 2 * credentials.volume.code.faults();
    let mut sets = Vec::from_iter(servers_of(credentials).into_iter().combinations(count));
    sets.shuffle(rng);
    sets.truncate(READERS);
    sets.iter_mut().for_each(|set| set.shuffle(rng));
    sets
}

/// A write that a few servers hold takes effect when a reader first meets it, so the value may change
/// from the one last `seen` to each of the `lies` in turn, and never back. Every reader then reads
/// again. Returns how many of them did without their late servers.
fn read_until_steady(
    honest: &mut HonestClient,
    sets: &[Vec<ServerId>],
    seen: &mut Bytes,
    lies: &mut Vec<Vec<u8>>,
) -> Result<usize> {
    let (mut agreeing, mut within_m) = (0, 0);
    for late in sets.iter().cycle() {
        let (value, did_without) = honest.read(BLOCK, late)?;
        if value != *seen {
            let Some(lie) = lies.iter().position(|lie| value == *lie) else {
                bail!(
                    "a reader that heard servers {late:?} last got an older value than another, or \
                     bytes that it must never see"
                );
            };
            lies.drain(..=lie);
            (*seen, agreeing, within_m) = (value, 0, 0);
        }
        (agreeing, within_m) = (agreeing + 1, within_m + usize::from(did_without));
        if agreeing == sets.len() {
            break;
        }
    }
    Ok(within_m)
}

/// The first blocks, with `None` for one that is an error, if they are the same for every reader. And
/// how many readers did without their late servers.
fn read_alike(
    honest: &mut HonestClient,
    sets: &[Vec<ServerId>],
) -> Result<(Vec<Option<Bytes>>, usize)> {
    let (mut views, mut within_m) = (Vec::new(), 0);
    for late in sets {
        let (mut view, mut is_within_m) = (Vec::new(), true);
        for block in 0..SAMPLED_BLOCKS {
            view.push(match honest.read(block, late) {
                Ok((value, did_without)) => {
                    is_within_m &= did_without;
                    Some(value)
                }
                Err(error) if error.downcast_ref() == Some(&Error::Invalid) => None,
                Err(error) => return Err(error),
            });
        }
        views.push(view);
        within_m += usize::from(is_within_m);
    }
    ensure!(
        views.iter().all_equal(),
        "readers that used different servers disagree"
    );
    Ok((views.swap_remove(0), within_m))
}

#[derive(Default)]
struct Watched {
    writes: u64,
    slowest: Duration,
    memory_growth_bytes: u64,
}

/// Writes and reads the last blocks of its volume, and samples the servers' memory, until the
/// attack is over.
fn watch(target: &Target, neighbour: &mut HonestClient, is_over: &AtomicBool) -> Result<Watched> {
    let pids = &target.server_pids;
    let at_first: Vec<_> = pids.iter().map(|&pid| resident_bytes(pid)).collect();
    let mut watched = Watched::default();
    loop {
        let (started, block_len) = (Instant::now(), target.block_bytes as usize);
        let block = VOLUME_BYTES / block_len as u64 - 1 - watched.writes % 8;
        let value = random_bytes(&mut rand::rng(), block_len);
        neighbour.write(block, &value)?;
        ensure!(
            neighbour.read(block, &[])?.0 == value,
            "a neighbour did not read back what it wrote"
        );
        (watched.writes, watched.slowest) =
            (watched.writes + 1, watched.slowest.max(started.elapsed()));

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
