//! The design's invariant and the state of a healed group, judged from the disks.

use stonework_map::{BlockId, Group, Seat, ServerId};
use stonework_protocol::member::Standing;
use stonework_protocol::{Positions, Version};

use super::Violation;
use crate::disk::Image;
use crate::network::Node;
use crate::world::World;

impl World {
    pub fn check_disks(&mut self) {
        let group = self.manager.group().clone();
        // Until a server that rejoins has answered in its new seat, its votes and pieces are those of the old one.
        let is_rejoining = |seat: &Seat| {
            let had_seat = |old: &Group| old.epoch < seat.since && old.position_of(seat.endpoint.server).is_some();
            self.servers[seat.endpoint.server.0 as usize].answered_in < seat.since
                && self.manager.groups.iter().any(|old| had_seat(old))
        };
        let rejoining: Vec<_> =
            group.members.iter().filter(|seat| is_rejoining(seat)).map(|seat| seat.endpoint.server).collect();
        let mut images: Vec<Option<&Image>> =
            self.servers.iter_mut().map(|server| server.disk().map(|disk| disk.synced())).collect();
        self.liars.servers.iter().chain(&rejoining).for_each(|server| images[server.0 as usize] = None);
        let seats = || group.seats().filter_map(|seat| Some((seat, images[seat.endpoint.server.0 as usize]?)));
        let violation = self.plan.blocks.iter().find_map(|&block| {
            let committed = || seats().filter_map(|(seat, image)| Some((seat, image.committed(block)?)));
            // Tags also say "I have committed a higher one", so a member that lags can be led to any lower version.
            let highest = committed().max_by_key(|(_, version)| *version);
            if let Some((seat, _)) = highest.filter(|(_, version)| !self.lore.is_open(version)) {
                return Some(Violation::UnopenedCommit(seat.endpoint.server, block));
            }
            let of_members = committed().filter(|(seat, _)| group.members.contains(seat));
            let newest = of_members.map(|(_, version)| version).max().filter(|&it| it != Version::UNWRITTEN)?;
            let is_durable = |version: Version| {
                let holders = seats().filter(|(_, image)| image.serves(block, &version));
                holders.map(|(seat, _)| seat.position).collect::<Positions>().len() >= group.code.data()
            };
            // A source that has moved on has given up its piece of the older version, and then the newer one must do.
            let is_kept = is_durable(newest) || committed().any(|(_, version)| version > newest && is_durable(version));
            (!is_kept && !self.ledger.has_lost_data).then_some(Violation::TooFewHolders(block))
        });
        if let Some(violation) = violation {
            self.fail(violation);
        }
    }

    /// Why `status` would not say that all is well, after the check with this number.
    pub fn why_not_whole(&mut self, check: u64) -> Option<String> {
        self.correct_members().into_iter().find_map(|server| {
            let is_whole = self.has_reached(server, Standing::Whole);
            let status = self.server(server).status();
            let is_checked = status.as_ref().is_some_and(|status| status.checked >= check);
            let is_sound = self.server(server).disk().is_some_and(|disk| !disk.has_unreported_damage());
            (!(is_whole && is_checked && is_sound)).then(|| format!("{} is at {status:?}", Node::Server(server)))
        })
    }

    /// Why the correct members do not all hold their pieces of one version of each block.
    pub fn why_not_level(&mut self) -> Option<String> {
        self.plan.blocks.clone().into_iter().find_map(|block| {
            let members = self.correct_members();
            let newest = members.iter().map(|&server| self.holding(server, block).0).max()?;
            let behind = members.into_iter().find(|&server| self.holding(server, block) != (newest, true))?;
            Some(format!("server {behind} lacks the newest version of block {}.{}", block.extent.index, block.index))
        })
    }

    /// The committed version, and whether the server has what it takes to serve it.
    pub fn holding(&mut self, server: ServerId, block: BlockId) -> (Option<Version>, bool) {
        let Some(image) = self.server(server).disk().map(|disk| disk.shown()) else { return (None, false) };
        let committed = image.committed(block);
        (committed, committed.is_some_and(|version| image.serves(block, &version)))
    }

    /// Why some correct member still holds a version that is not committed.
    pub fn why_not_swept(&mut self) -> Option<String> {
        self.correct_members().into_iter().find_map(|server| {
            let disk = self.server(server).disk()?;
            let loose = disk.shown().loose().find(|piece| !disk.is_orphan(piece))?;
            Some(format!("server {server} still holds {}", crate::trace::version(&loose.version)))
        })
    }
}
