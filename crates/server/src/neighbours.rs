//! Finds the volume that crowds its neighbours out, if there is one, so that its client can be asked to ease off.
//!
//! No order of serving would do instead. A quiet write shares its sync, and the disk, with whatever the loud one has
//! sent, so the loud one must send less. A client that will not is held to its key's share by [`crate::callers`].

use std::time::{Duration, Instant};

use stonework_map::{PublicKey, VolumeId};
use stonework_net::LinkId;
use stonework_protocol::wire::Ask;

const PERIOD: Duration = Duration::from_millis(50);
/// A volume is loud if it takes this many times the work of all the others together.
const LOUDER: usize = 3;
/// And at least this much in a period; or an eighth of it, if it has already eased off.
const LOUD_WORK: usize = 1 << 20;
/// There are neighbours if the requests have changed from one volume to another this often lately.
const LEAST_SWITCHES: u32 = 8;
const SWITCHES_HALVE_EVERY: u32 = 10;
/// With fewer volumes, each is likely to wait for the server's answers before it sends more, so its pace is theirs.
const MANY_VOLUMES: u32 = 6;
/// The work of a request, and of each block, as the bytes that take as long.
const STEP_WORK: usize = 1 << 10;

/// A volume as one key uses it. The volume is only a claim, but a key can speak for no other.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Tenant {
    volume: VolumeId,
    key: PublicKey,
}

/// Its cost does not grow with the number of tenants.
pub(crate) struct Neighbours {
    ends_at: Instant,
    periods: u32,
    /// The only tenant that can have most of this period's work, and its lead over the others (Boyer and Moore's vote).
    leader: Option<(Tenant, usize)>,
    /// The last period's leader, its work in this one, and everybody else's.
    suspect: Option<Tenant>,
    own_work: usize,
    others_work: usize,
    last: Option<Tenant>,
    switches: u32,
    loud: Option<Tenant>,
    /// A bit for each volume of this period and of the last, which volumes may share.
    seen: [u64; 2],
    /// The links on which it has been told in this period.
    told: Vec<LinkId>,
}

impl Neighbours {
    pub(crate) fn new(now: Instant) -> Self {
        let (periods, leader, suspect, own_work, others_work, last, switches, loud, seen, told) = Default::default();
        Self { ends_at: now, periods, leader, suspect, own_work, others_work, last, switches, loud, seen, told }
    }

    /// Counts a client's request. Returns its volume, if that is to be asked on this link to ease off.
    pub(crate) fn note(
        &mut self,
        link: LinkId,
        key: PublicKey,
        ask: &Ask,
        bytes: usize,
        now: Instant,
    ) -> Option<VolumeId> {
        let (volume, blocks) = match ask {
            Ask::Prepare { version, .. } => (version.first.extent.volume, version.digests.len()),
            Ask::Read { run, .. } => (run.extent().volume, run.count.into()),
            _ => return None,
        };
        let tenant = Tenant { key, volume };
        self.count(tenant, bytes + STEP_WORK * (1 + blocks), now);
        let is_news = self.loud == Some(tenant) && !self.told.contains(&link);
        is_news.then(|| self.told.push(link)).map(|()| volume)
    }

    /// Whether the work comes from many volumes, of which none is loud.
    pub(crate) fn are_many(&self) -> bool {
        self.loud.is_none() && self.seen[1].count_ones() >= MANY_VOLUMES
    }

    fn count(&mut self, tenant: Tenant, work: usize, now: Instant) {
        if now >= self.ends_at {
            self.end_period(now);
        }
        self.seen[0] |= 1 << (tenant.volume.0 % 64);
        self.switches += u32::from(self.last.replace(tenant) != Some(tenant));
        *(if self.suspect == Some(tenant) { &mut self.own_work } else { &mut self.others_work }) += work;
        self.leader = Some(match self.leader {
            Some((leader, lead)) if leader == tenant => (leader, lead + work),
            Some((leader, lead)) if lead >= work => (leader, lead - work),
            leader => (tenant, work - leader.map_or(0, |(_, lead)| lead)),
        });
    }

    fn end_period(&mut self, now: Instant) {
        let passed = 1 + ((now - self.ends_at).as_millis() / PERIOD.as_millis()).min(1000) as u32;
        let halvings = (self.periods + passed) / SWITCHES_HALVE_EVERY;
        self.periods = (self.periods + passed) % SWITCHES_HALVE_EVERY;
        self.switches = self.switches.checked_shr(halvings).unwrap_or(0);

        let least_work = if self.loud == self.suspect { LOUD_WORK / 8 } else { LOUD_WORK };
        let is_loud = passed == 1 && self.own_work >= least_work.max(LOUDER * self.others_work);
        self.loud = self.suspect.filter(|_| is_loud && self.switches >= LEAST_SWITCHES);
        self.suspect = self.leader.take().map(|(leader, _)| leader);
        // A busy moment must not be remembered for longer than a quiet one.
        self.switches = self.switches.min(2 * LEAST_SWITCHES);
        (self.ends_at, self.own_work, self.others_work) = (now + PERIOD, 0, 0);
        self.seen = [0, if passed == 1 { self.seen[0] } else { 0 }];
        self.told.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Who is loud after two seconds in which each volume has had so much work every 10 ms.
    fn loud_after(neighbours: &mut Neighbours, work: &[usize]) -> Option<u64> {
        let start = neighbours.ends_at;
        for step in 0..200 {
            for (volume, &work) in (0..).zip(work).filter(|(_, work)| **work > 0) {
                let tenant = Tenant { key: PublicKey([0; 32]), volume: VolumeId(volume) };
                neighbours.count(tenant, work, start + step * Duration::from_millis(10));
            }
        }
        neighbours.loud.map(|tenant| tenant.volume.0)
    }

    #[test]
    fn only_a_busy_volume_that_dwarfs_present_neighbours_is_loud() {
        let neighbours = &mut Neighbours::new(Instant::now());
        assert_eq!(loud_after(neighbours, &[0, 9 << 20]), None, "it is alone");
        assert_eq!(loud_after(neighbours, &[4 << 20, 9 << 20]), None, "its neighbour is busy too");
        assert_eq!(loud_after(neighbours, &[1 << 10, 64 << 10]), None, "both are quiet");
        assert_eq!(loud_after(neighbours, &[1 << 10, 9 << 20, 1 << 10]), Some(1));
        assert_eq!(loud_after(neighbours, &[1 << 10, 64 << 10]), Some(1), "it has only eased off");
        assert_eq!(loud_after(neighbours, &[0, 9 << 20]), None, "its neighbours have gone");
    }

    #[test]
    fn volumes_are_many_only_while_none_dwarfs_the_rest() {
        let neighbours = &mut Neighbours::new(Instant::now());
        for (work, are_many) in [(&[1; 4][..], false), (&[1; 9], true), (&[1, 1, 1, 1, 1, 1, 9 << 20], false)] {
            loud_after(neighbours, work);
            assert_eq!(neighbours.are_many(), are_many);
        }
    }
}
