//! The code of a volume whose creator names none.
//!
//! The more servers a cluster has, the likelier it is that two are faulty at once, and that some group has
//! both. So the default tolerates two liars wherever the failure domains allow that. It follows what is
//! registered, and not what is up, so that an outage gives no volume a weaker code for life.

use std::collections::BTreeMap;

use stonework_map::Code;

use super::placement::is_fleet;
use crate::registry::{Intent, Registry};
use crate::settings::Settings;

/// No cluster has so many blocks or parts, and no product of one overflows.
const MAX_BLOCKS: u64 = 1 << 50;

pub(crate) fn default_code(registry: &Registry, settings: &Settings) -> Code {
    settings.default_code.unwrap_or_else(|| {
        let mut domains = BTreeMap::<&str, u64>::new();
        for server in (registry.servers.values()).filter(|it| it.intent == Intent::Keep) {
            let slots = domains.entry(&server.domain).or_default();
            *slots = slots.saturating_add(server.slots().unwrap_or(0).max(server.peak_slots));
        }
        choose(&Vec::from_iter(domains.into_values()), is_fleet(registry))
    })
}

/// Of the codes with f = 2 that leave a domain to rebuild in, the one that stores most. A fleet does without
/// that domain rather than with f = 1, since it can still replace a server within its own domain.
///
/// A few large domains beside many tiny ones have the count for a wide code, but not the room.
fn choose(domain_slots: &[u64], is_fleet: bool) -> Code {
    let narrowest = Code::default();
    let data = |code: Code| spread_parts(domain_slots, code) * code.data() as u64;
    let with_spares = |spare_domains: usize| {
        (Code::ALL.into_iter())
            .filter(|code| code.faults() == 2 && code.width() + spare_domains <= domain_slots.len())
            .filter(|&code| data(code) >= data(narrowest) / 2)
            .max_by_key(|&code| data(code))
    };
    (with_spares(1).or_else(|| with_spares(0).filter(|_| is_fleet))).unwrap_or(narrowest)
}

/// The parts that fit failure domains with so many slots each. A part needs a slot in n of them.
pub(crate) fn spread_parts(domain_slots: &[u64], code: Code) -> u64 {
    largest(|parts| {
        let columns: u64 = domain_slots.iter().map(|&slots| slots.min(parts)).sum();
        columns >= parts * code.width() as u64
    })
}

/// The largest number that fits, or 0. Every number below one that fits must fit too.
pub(crate) fn largest(fits: impl Fn(u64) -> bool) -> u64 {
    let bits = (0..MAX_BLOCKS.ilog2()).rev().map(|bit| 1 << bit);
    bits.fold(0, |found, bit| {
        if fits(found | bit) {
            found | bit
        } else {
            found
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn code_for(domains: &[(usize, u64)], is_fleet: bool) -> String {
        let slots = domains
            .iter()
            .flat_map(|&(count, slots)| vec![slots; count]);
        choose(&Vec::from_iter(slots), is_fleet).to_string()
    }

    #[test]
    fn the_code_widens_with_the_domains() {
        for (count, code) in [
            (0, "4+2"),
            (12, "4+2"),
            (13, "8+4"),
            (20, "8+4"),
            (21, "16+4"),
        ] {
            assert_eq!(code_for(&[(count, 1000)], false), code);
        }
    }

    #[test]
    fn a_fleet_gives_up_the_spare_domain_only_for_the_second_liar() {
        for (count, code) in [(11, "4+2"), (12, "8+4"), (20, "8+4")] {
            assert_eq!(code_for(&[(count, 1000)], true), code);
        }
    }

    #[test]
    fn tiny_domains_do_not_strand_the_large_ones() {
        assert_eq!(code_for(&[(7, 30_000), (14, 1000)], true), "4+2");
        assert_eq!(code_for(&[(14, 30_000), (7, 1000)], true), "8+4");
    }

    #[test]
    fn two_liars_do_not_weaken_the_code_by_their_sizes() {
        for claim in [0, u64::MAX] {
            assert!(code_for(&[(19, 1000), (2, claim)], false).ends_with("+4"));
        }
        assert_eq!(code_for(&[(12, 1000), (1, u64::MAX)], false), "8+4");
    }
}
