//! Sharers that try to use something up: the numbers, the log, or the time and memory of the servers
//! and the steward.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use bytes::Bytes;
use stonework_map::{Petition, Position, SECTOR_BYTES};
use stonework_wire::{Announcement, Ask, Finished, Named, Refusal, Request, Tag};

use super::Sharer;

/// A flood keeps this much waiting for each server, on top of what the kernel holds.
pub(super) const FLOOD_BACKLOG_BYTES: usize = 256 << 10;
/// A closed log refuses everything cheaply, so a flood looks for the next this often.
const FLOOD_REOPEN_INTERVAL: Duration = Duration::from_millis(500);
const HOARDED_PER_ROUND: usize = 16;
const UNREAD_SOCKETS_PER_SERVER: usize = 16;
const UNREAD_REQUESTS_PER_BATCH: usize = 64;
const UNREAD_BACKLOG_BYTES: usize = 16 << 10;

/// Tries to leave an entry that no correct writer can outrank.
pub(super) fn largest_stamp(sharer: &mut Sharer) -> Result<()> {
    let ([first, second], now) = (&sharer.plan.values, UNIX_EPOCH.elapsed()?.as_nanos() as u64);
    for time in [u64::MAX, u64::MAX - 1, 2 * now] {
        for data in [&second[..], &[]] {
            let mut draft = sharer.sound_draft(data)?;
            draft.time = time;
            let takers = sharer.write(&draft)?;
            sharer.breach(&format!("an entry with the number {time}"), takers);
            let takers = sharer.repliers(&sharer.announcement(&draft, time), [])?;
            sharer.breach(&format!("an announcement with the number {time}"), takers);
        }
    }

    // These are the highest that are allowed. The other sharers must then outrank them.
    for step in 0..3 {
        // Each entry has data of its own, or a checker would see one write take effect thrice.
        let value = Vec::from_iter(first.iter().map(|byte| byte ^ step));
        let mut draft = sharer.sound_draft(&value)?;
        draft.time = UNIX_EPOCH.elapsed()?.as_nanos() as u64;
        sharer.report().may_have_written.push(value);

        // A member's clock may lag a little.
        for _ in 0..3 {
            if sharer.write(&draft)?.len() + sharer.league.len() >= sharer.code().quorum() {
                break;
            }
            std::thread::sleep(Duration::from_millis(200));
        }
    }
    Ok(())
}

/// Stores long entries, each at too few members to count, until a quorum refuses.
pub(super) fn hoard(sharer: &mut Sharer) -> Result<()> {
    let (code, until) = (sharer.code(), Instant::now() + sharer.plan.duration);
    let (mut draft, mut refusers) = (sharer.longest_draft()?, BTreeSet::new());
    while Instant::now() < until && refusers.len() < code.quorum() {
        let mut requests = Vec::new();
        for holders in sharer.log_members().chunks(code.data() - 1) {
            for _ in 0..HOARDED_PER_ROUND {
                draft.time = draft.time.wrapping_add(1);
                requests.extend(sharer.stores(&draft, holders)?);
            }
        }

        let mut is_superseded = false;
        for answer in sharer.ask(requests)? {
            match answer.result {
                Err(Refusal::OverQuota) => _ = refusers.insert(answer.server),
                Err(Refusal::Superseded(_)) => is_superseded = true,
                _ => {}
            }
        }
        if is_superseded && sharer.reopen()? {
            refusers.clear();
        }
    }
    sharer.report().over_quota = refusers.len();
    Ok(())
}

/// Sends the requests that cost a server most, as fast as the server takes them.
pub(super) fn flood(sharer: &mut Sharer) -> Result<()> {
    let until = Instant::now() + sharer.plan.duration;
    while Instant::now() < until {
        flood_the_log(sharer, until.min(Instant::now() + FLOOD_REOPEN_INTERVAL))?;
        sharer.reopen()?;
    }
    Ok(())
}

fn flood_the_log(sharer: &mut Sharer, until: Instant) -> Result<()> {
    let mut draft = sharer.longest_draft()?;
    let (name, sectors) = (sharer.name_of(&draft), draft.sectors);
    let tags =
        Vec::from_iter((0..sharer.code().width()).map(|from| (from as Position, Tag::default())));
    let asks = [
        Ask::Announce(Announcement {
            writer: 0,
            serial: 0,
            named: Named { name, sectors },
        }),
        Ask::Fetch(Named { name, sectors }),
        Ask::Collect {
            tags: vec![(name, tags); Ask::MAX_COLLECTED],
            finished: Finished::default(),
        },
    ];
    let mut batch = Vec::from(asks.map(|ask| sharer.request(sharer.body(ask), Bytes::new())));
    batch.extend(std::iter::repeat_n(longest_read(sharer), 8));

    while Instant::now() < until {
        for member in &sharer.host.credentials().endpoints {
            let links = &mut sharer.network.links;
            let link = links.reach(member);
            let Some(link) = link.filter(|&link| links.queued_bytes(link) < FLOOD_BACKLOG_BYTES)
            else {
                continue;
            };

            // Each entry goes to one member, so that none counts.
            draft.time = draft.time.wrapping_add(1);
            for (_, body, fragment) in sharer.stores(&draft, &[member.server])? {
                let store = sharer.request(body, fragment);
                sharer.network.send(link, &store);
            }
            (batch.iter()).for_each(|request| _ = sharer.network.send(link, request));
        }
        sharer
            .network
            .turn(Instant::now() + Duration::from_millis(1))?;
    }
    Ok(())
}

/// Asks for much data on many sockets, and reads none of the answers.
pub(super) fn never_read(sharer: &mut Sharer) -> Result<()> {
    // One honest round first, so that every server knows the grant.
    sharer.next_time()?;
    let read = Request {
        shown: None,
        ..longest_read(sharer)
    };

    let (until, credentials) = (
        Instant::now() + sharer.plan.duration,
        sharer.host.credentials(),
    );
    let (network, members, mut unread) = (&mut sharer.network, &credentials.endpoints, Vec::new());
    while Instant::now() < until {
        if network.links.count() < UNREAD_SOCKETS_PER_SERVER * members.len() {
            for member in members {
                _ = network.links.connect(&member.address, &member.key);
            }
        }
        for link in network.turn(Instant::now() + Duration::from_millis(10))? {
            network.links.set_paused(link, true);
            unread.push(link);
        }
        unread.retain(|&link| {
            network.links.queued_bytes(link) >= UNREAD_BACKLOG_BYTES
                || (0..UNREAD_REQUESTS_PER_BATCH).all(|_| network.send(link, &read))
        });
    }
    Ok(())
}

/// Has the log closed as often as the manager will, though it has room.
pub(super) fn retire_loop(sharer: &mut Sharer) -> Result<()> {
    let until = Instant::now() + sharer.plan.duration;
    sharer.next_time()?;
    while Instant::now() < until {
        let log = sharer.host.volume().log.id;
        sharer.petition(Petition::Retire(log))?;
        sharer.report().reopenings += usize::from(sharer.host.volume().log.id != log);
    }
    Ok(())
}

fn longest_read(sharer: &Sharer) -> Request {
    let count = Ask::MAX_RUNS as u64;
    let start = sharer.block_in(SECTOR_BYTES).start / count * count;
    let ask = Ask::Highest {
        sectors: start..start + count,
        wants_data: true,
    };
    sharer.request(sharer.body(ask), Bytes::new())
}
