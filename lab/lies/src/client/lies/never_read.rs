//! Asks for long runs on many sockets, and reads none of the answers.

use std::time::{Duration, Instant};

use anyhow::Result;
use stonework_net::{Event, LinkId};
use stonework_protocol::wire::{Ask, Message};

use super::Rogue;

const SOCKETS_FOR_EACH_SERVER: usize = 16;
const REQUESTS_IN_A_VOLLEY: usize = 64;
const BACKLOG_BYTES: usize = 16 << 10;

pub(super) fn tell(rogue: &mut Rogue) -> Result<()> {
    // One honest round first, so that every server knows the grant.
    let draft = rogue.sound_draft(1);
    rogue.prepare(&draft, &rogue.everyone())?;

    let (ends, group) = (Instant::now() + rogue.plan.duration, rogue.group.clone());
    let mut deaf = Vec::new();
    while Instant::now() < ends {
        if rogue.network.links.count() <= (SOCKETS_FOR_EACH_SERVER - 1) * group.members.len() {
            group
                .members
                .iter()
                .for_each(|seat| _ = rogue.network.links.connect(&seat.endpoint.address, &seat.endpoint.key));
        }
        for event in rogue.network.turn(Instant::now() + Duration::from_millis(10))? {
            if let Event::Up { link, .. } = event {
                rogue.network.links.set_paused(link, true);
                deaf.push(link);
            }
        }
        deaf.retain(|&link| rogue.network.links.queued_bytes(link) >= BACKLOG_BYTES || volley(rogue, link));
    }
    Ok(())
}

/// False if the server has closed the link.
fn volley(rogue: &mut Rogue, link: LinkId) -> bool {
    let read = Ask::Read { run: rogue.longest_run(), with_pieces: true };
    std::iter::once(rogue.show()).chain(std::iter::repeat_n(read, REQUESTS_IN_A_VOLLEY)).all(|ask| {
        let mut head = Vec::new();
        let tail = rogue.request(ask).encode(&mut head);
        rogue.network.links.send(link, &head, tail).is_ok()
    })
}
