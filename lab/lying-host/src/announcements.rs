//! Lies about announcements: those of a sharer, and those of a member in its answers.

use std::ops::Range;

use rand::Rng;
use stonework_map::Digest;
use stonework_wire::{Announcement, Ask, EntryName, Finished, Named, Reply, Sectors};

/// Announces entries that will never come, with this number or a little more, for these sectors and for parts of them.
/// Some of the announcements are replaced, and some are said to have finished.
pub fn false_announcements(sectors: Range<u64>, number: u64, rng: &mut impl Rng) -> Vec<Ask> {
    let (writer, mut asks) = (rng.random_range(0..2), Vec::new());
    for _ in 0..rng.random_range(1..4) {
        let part = rng.random_range(sectors.clone())..sectors.end;
        let Range { start, end } = if rng.random() { part } else { sectors.clone() };
        let named = Named {
            name: EntryName {
                number: number.saturating_add(rng.random_range(0..3)),
                digest: Digest(rng.random()),
            },
            sectors: Sectors {
                start,
                end,
                is_trim: rng.random(),
            },
        };
        asks.push(Ask::Announce(Announcement {
            writer,
            serial: rng.random_range(0..3),
            named,
        }));
    }
    if rng.random() {
        let finished = Finished {
            writer,
            below: rng.random_range(0..4),
            except: Vec::from_iter(rng.random::<bool>().then_some(1)),
        };
        let tags = Vec::new();
        asks.push(Ask::Collect { tags, finished });
    }
    asks
}

/// Makes a member's reply name the entries that it has, and nothing that was only announced.
pub fn hide_announcements(reply: &mut Reply) {
    match reply {
        Reply::Number(number) => *number = 0,
        Reply::Highest(highest) => {
            (highest.announced, highest.rough, highest.open) = Default::default();
        }
        _ => {}
    }
}

/// Makes a member's reply to this question tell of an open announcement with this number, in rough blocks.
pub fn invent_announcements(ask: &Ask, reply: &mut Reply, number: u64, unit_sectors: u64) {
    match (ask, reply) {
        (_, Reply::Number(told)) => *told = number,
        (Ask::Highest { sectors, .. }, Reply::Highest(highest)) => {
            let blocks = sectors.start - sectors.start % unit_sectors..sectors.end;
            highest.announced = vec![Named {
                name: EntryName {
                    number,
                    digest: Digest::HIGHEST,
                },
                sectors: Sectors {
                    start: sectors.start,
                    end: sectors.end,
                    is_trim: false,
                },
            }];
            let starts = blocks.clone().step_by(unit_sectors as usize);
            highest.rough = starts.take(Ask::MAX_RUNS).collect();
            highest.open = vec![blocks];
        }
        _ => {}
    }
}
