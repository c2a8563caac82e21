//! Clients that lie while the volume is theirs alone. They take the same steps as the simulator's.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use itertools::iproduct;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_lab_lying_host::{FalseEntry, Misdeed, Spread, hostile_index};
use stonework_map::{
    Afterwards, BLOCK_BYTES, Certified, Commit, Credentials, Grain, Incarnation, Line, Petition,
    Seat, SeatSignature, SegmentId, ServerId, Statement,
};
use stonework_seal::{Column, SealedSegment, lies};
use stonework_volume::{self as volume, Placed};
use stonework_wire::{Body, EntryHeader, Request};

use super::LyingClient;
use super::sieges::FLOOD_BACKLOG_BYTES;

const FLOODED_LINKS_PER_SERVER: usize = 8;
const HOARDED_SEGMENT_BYTES: usize = 1 << 20;

/// The steward closes the log of a volume that nobody opens, which keeps the earlier writers' data.
pub(super) fn take_the_volume(client: &mut LyingClient) -> Result<()> {
    let incarnation = Incarnation(rand::random());
    let next = |Credentials { volume, .. }: &Credentials| match volume.user {
        Some(user) if user.incarnation == incarnation => None,
        _ if volume.is_idle() => Some(Petition::Open {
            incarnation,
            after: volume.generation,
        }),
        _ => Some(Petition::Refresh),
    };
    ensure!(
        client.petition_until(next)?,
        "the manager has not given the liar the volume"
    );

    let show = |server| (server, Body::Show, Bytes::new());
    client
        .ask(client.log_members().into_iter().map(show).collect())
        .map(drop)
}

/// Appends entries that have fragments of two writes. The one with too many strays has the higher number.
pub(super) fn inconsistent_fragments(client: &mut LyingClient) -> Result<()> {
    let (volume, members) = (client.host.volume(), client.log_members());
    let (code, runs) = (volume.code.log(), vec![client.block_in(BLOCK_BYTES)]);
    let FalseEntry { kind, payload, .. } = FalseEntry::new(1, &volume::Body::Data(runs));
    let [first, second] = (client.plan.values.each_ref())
        .map(|value| [payload.clone(), client.encrypt(Grain::Block, value)].concat());
    let few = client.league_and(members.clone(), code.faults());
    let too_many = client.victims(members.clone(), code.width() - code.data() + 1);
    client
        .report()
        .may_have_written
        .push(client.plan.values[0].clone());

    for (number, payloads, wronged) in [
        (1, [&first[..], &second], few),
        (2, [&second[..], &first], too_many),
    ] {
        let strays = wronged
            .iter()
            .filter_map(|&server| Some(volume.log.seat_of(server)?.0));
        let (seal, fragments) = lies::entry_with_strays(code, payloads, &Vec::from_iter(strays));
        let header = EntryHeader {
            log: volume.log.id,
            number,
            kind,
        };
        let append = Body::Append {
            header,
            seal,
            drop_through: 0,
        };
        let requests = members.iter().zip(fragments);
        let requests = requests.map(|(&server, fragment)| (server, append.clone(), fragment));

        let mut answers = client.ask(requests.collect())?;
        answers.retain(|answer| answer.result.is_ok() && wronged.contains(&answer.server));
        client.breach(
            "a fragment of another write",
            answers.iter().map(|answer| answer.server),
        );
    }
    Ok(())
}

/// Announces a segment with as many columns of junk as a certificate allows, and then one with one more.
pub(super) fn junk_seals(client: &mut LyingClient) -> Result<()> {
    let (faults, [first, second]) = (client.host.volume().code.faults(), &client.plan.values);
    client.report().may_have_written.push(first.clone());

    for (number, value, count) in [(1, first, faults), (2, second, faults + 1)] {
        let junk = client.league_and(group_members(client), count);
        let stored = put(
            client,
            number,
            client.encrypt(Grain::Block, value),
            &Spread {
                junk,
                ..Spread::all()
            },
        )?;
        if count > faults && is_certified(client, &stored) {
            (client.report().breaches).push("a certificate with receipts for junk".into());
        }
        announce(client, number, stored)?;
    }
    Ok(())
}

/// Stores a segment at too few members to read it, and announces and commits it with certificates that
/// are made up to the full number in every way.
pub(super) fn bad_certificates(client: &mut LyingClient) -> Result<()> {
    type Forgery<'a> = &'a dyn Fn(SeatSignature, SeatSignature) -> Option<SeatSignature>;
    let forgeries: [Forgery; 5] = [
        &|_, _| None,
        &|good, _| Some(good),
        &|_, for_another_segment| Some(for_another_segment),
        &|good, other| {
            Some(SeatSignature {
                signature: good.signature,
                ..other
            })
        },
        &|_, other| {
            Some(SeatSignature {
                signature: [0; 64],
                ..other
            })
        },
    ];
    let (host, [first, second]) = (client.host.clone(), &client.plan.values);
    let generation = host.volume().generation;
    let others = put(client, 1, first.clone(), &Spread::all())?.certificate.0;

    // The notices come last, since a commit makes the earlier ones obsolete.
    for (number, (is_notice, forgery)) in (2..).zip(iproduct!([false, true], forgeries)) {
        let omitted = client.league_and(group_members(client), 2 * host.volume().code.faults() + 1);
        let mut stored = put(
            client,
            number,
            second.clone(),
            &Spread {
                omitted,
                ..Spread::all()
            },
        )?;
        let good = stored.certificate.0.clone();
        let lacking =
            (others.iter()).filter(|other| good.iter().all(|it| it.position != other.position));
        let forged = lacking.filter_map(|&other| forgery(*good.first()?, other));
        stored.certificate.0.extend(forged);

        if is_notice {
            announce(client, number, stored)?;
            continue;
        }
        client.network.run(host.commit(number, &[&stored]))?;
        // The steward may commit meanwhile, as it does for a snapshot, but in a generation of its own.
        let mark = host.volume().view.mark;
        if (mark.generation, mark.number) == (generation, number) {
            (client.report().breaches).push("a commit of a segment without a certificate".into());
        }

        // A member that has voted hears no other change until a commit has landed.
        client.network.run(host.commit(number, &[]))?;
    }
    Ok(())
}

/// Commits an index whose pointers lead anywhere, and whose pages may be garbage.
pub(super) fn malformed_index(client: &mut LyingClient) -> Result<()> {
    let (host, all) = (client.host.clone(), Spread::all());
    let (volume, mark) = (host.volume(), host.mark(1));
    let others = [host.segment(volume.view.mark), host.segment(host.mark(2))];
    let (pages, root) = hostile_index(
        &mut client.rng,
        host.segment(mark),
        &others,
        volume.blocks(),
    );

    let junk = client.league_and(group_members(client), volume.code.faults());
    let stored = put(
        client,
        mark.number,
        pages,
        &Spread {
            junk,
            ..Spread::all()
        },
    )?;
    let voted = client
        .network
        .run(host.amend(host.change(mark, &[&stored]), &all))?;
    client.network.run(host.submit(Commit {
        root,
        ..host.draft(mark, vec![voted])
    }))?;
    client.report().has_committed_index = host.volume().view.mark == mark;
    Ok(())
}

/// Does whatever the simulator's lying holders and closers do, at random.
pub(super) fn misdeeds(client: &mut LyingClient) -> Result<()> {
    let known = vec![put(
        client,
        1,
        client.plan.values[0].clone(),
        &Spread::all(),
    )?];
    repeat(client, |client| {
        let (host, known) = (client.host.clone(), known.clone());
        let rng = ChaCha8Rng::from_rng(&mut client.rng);
        client.network.run(Misdeed { host, rng, known }.commit())
    })
}

/// Fills its log with junk, asks for all the room that there is, and stores segments until it is refused.
pub(super) fn hoard_segments(client: &mut LyingClient) -> Result<()> {
    let (host, until) = (client.host.clone(), Instant::now() + client.plan.duration);
    let mut entry = FalseEntry::new(0, &volume::Body::Trim(Vec::new()));
    entry.payload.resize(HOARDED_SEGMENT_BYTES, 0);
    let (code, quota_bytes) = (host.volume().code.log(), host.volume().log.quota_bytes);
    for number in 1..=quota_bytes / stonework_log::charge(code, HOARDED_SEGMENT_BYTES) + 1 {
        let payload = entry.payload.clone();
        client.network.run(host.append(
            FalseEntry {
                number,
                payload,
                ..entry
            },
            &Spread::all(),
        ))?;
    }

    let mut counter = 0;
    for parts in [1 << 8, 1 << 16, u64::MAX] {
        client.petition(Petition::Room {
            quota_parts: parts,
            wished_parts: parts,
        })?;
        for share in &host.volume().shares {
            while Instant::now() < until {
                counter += 1;
                let segment = SegmentId {
                    group: share.group,
                    counter,
                    ..host.segment(host.mark(1))
                };
                let data = vec![1; HOARDED_SEGMENT_BYTES];
                let stored = client
                    .network
                    .run(host.put(segment, data, &Spread::all()))?;
                let refusers = host
                    .volume()
                    .code
                    .width()
                    .saturating_sub(stored.certificate.0.len());
                client.report().over_quota = refusers;
                if refusers > 2 * host.volume().code.faults() {
                    break;
                }
            }
        }
    }
    Ok(())
}

/// Fills the queues of the disks and the workers, with requests that claim a guest's priority.
pub(super) fn flood_segments(client: &mut LyingClient) -> Result<()> {
    let data = vec![1; HOARDED_SEGMENT_BYTES];
    let Line { segment, shape, .. } = put(client, 1, data.clone(), &Spread::all())?.line;
    let sealed = SealedSegment::new(&segment.name(), shape, &[data.into()]);
    let (group, mut floods) = (client.host.group(segment.group), Vec::new());

    for (position, Seat { endpoint, .. }) in group.sources() {
        let column = usize::from(segment.column_at(position, group.code));
        let Column { evidence, leaves } = sealed.columns[column].clone();
        let put = client.request(
            Body::Put {
                segment,
                epoch: group.epoch,
                shape,
                evidence,
            },
            leaves,
        );
        let get = client.request(Body::GetPart { segment, part: 0 }, Bytes::new());
        for request in [put, get]
            .into_iter()
            .cycle()
            .take(FLOODED_LINKS_PER_SERVER)
        {
            let link = client
                .network
                .links
                .connect(&endpoint.address, &endpoint.key);
            floods.push((
                link,
                Request {
                    shown: None,
                    ..request
                },
            ));
        }
    }
    repeat(client, |LyingClient { network, .. }| {
        for (link, request) in &floods {
            while network.links.queued_bytes(*link) < FLOOD_BACKLOG_BYTES
                && network.send(*link, request)
            {}
        }
        network
            .turn(Instant::now() + Duration::from_millis(1))
            .map(drop)
    })
}

/// Commits nothing, again and again, and now and then asks for a new log with it.
pub(super) fn commit_loop(client: &mut LyingClient) -> Result<()> {
    repeat(client, |client| {
        let host = &client.host;
        let mut commit = host.draft(host.mark(host.volume().mark.number + 1), Vec::new());
        if client.rng.random() {
            commit.afterwards = Afterwards::NewLog;
        }
        client.network.run(host.submit(commit))
    })
}

/// Fences its own log again and again, and finishes every other close.
pub(super) fn close_loop(client: &mut LyingClient) -> Result<()> {
    repeat(client, |client| {
        client.network.run(client.host.open())?;
        match client.rng.random() {
            true => client.network.run(client.host.commit(1, &[])),
            false => Ok(()),
        }
    })
}

fn repeat(client: &mut LyingClient, step: impl Fn(&mut LyingClient) -> Result<()>) -> Result<()> {
    let (until, revision) = (
        Instant::now() + client.plan.duration,
        client.host.volume().revision,
    );
    while Instant::now() < until {
        step(client)?;
    }
    client.report().records = client.host.volume().revision - revision;
    Ok(())
}

fn group_members(client: &LyingClient) -> Vec<ServerId> {
    let group = client.host.group(client.host.volume().shares[0].group);
    Vec::from_iter(group.members.iter().map(|seat| seat.endpoint.server))
}

fn put(client: &mut LyingClient, number: u64, data: Vec<u8>, spread: &Spread) -> Result<Certified> {
    let host = &client.host;
    client
        .network
        .run(host.put(host.segment(host.mark(number)), data, spread))
}

fn is_certified(client: &LyingClient, stored: &Certified) -> bool {
    let (group, volume) = (
        client.host.group(stored.line.segment.group),
        client.host.volume(),
    );
    stored
        .certificate
        .proves(&Statement::receipt(&stored.line), &group, &volume)
}

/// Appends a notice which says that the segment holds the attacked block.
fn announce(client: &mut LyingClient, number: u64, segment: Certified) -> Result<()> {
    let runs = vec![client.block_in(BLOCK_BYTES)];
    let notice = FalseEntry::new(number, &volume::Body::Write(vec![Placed { segment, runs }]));
    client
        .network
        .run(client.host.append(notice, &Spread::all()))
}
