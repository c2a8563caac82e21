//! The links of a set, by id.
//!
//! The poll names a socket by a small token, so each link has a slot, and slots are reused. But a
//! caller may still hold the id of a link that has closed, and a frame for that link must never
//! reach the next peer in its slot. So an id is the slot, and above it a count of all links made.

/// The low bits of a [`LinkId`], and of a poll token, that hold the slot.
pub(crate) const SLOT_BITS: u32 = 24;

/// Names one connection. It is never reused within a set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

impl LinkId {
    pub(crate) fn slot(self) -> usize {
        (self.0 % (1 << SLOT_BITS)) as usize
    }
}

pub(crate) struct LinkTable<T> {
    slots: Vec<Option<(LinkId, T)>>,
    free: Vec<usize>,
    made: u64,
}

impl<T> LinkTable<T> {
    pub(crate) fn new() -> Self {
        Self {
            slots: Vec::new(),
            free: Vec::new(),
            made: 0,
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    pub(crate) fn ids(&self) -> Vec<LinkId> {
        self.slots.iter().flatten().map(|(link, _)| *link).collect()
    }

    pub(crate) fn get(&self, link: LinkId) -> Option<&T> {
        self.slots
            .get(link.slot())?
            .as_ref()
            .filter(|(id, _)| *id == link)
            .map(|(_, state)| state)
    }

    pub(crate) fn get_mut(&mut self, link: LinkId) -> Option<&mut T> {
        self.get_by_slot(link.slot())
            .filter(|(id, _)| *id == link)
            .map(|(_, state)| state)
    }

    pub(crate) fn get_by_slot(&mut self, slot: usize) -> Option<(LinkId, &mut T)> {
        self.slots
            .get_mut(slot)?
            .as_mut()
            .map(|(link, state)| (*link, state))
    }

    pub(crate) fn insert(&mut self, state: T) -> LinkId {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.made += 1;
        let link = LinkId(self.made << SLOT_BITS | slot as u64);
        self.slots[slot] = Some((link, state));
        link
    }

    pub(crate) fn remove(&mut self, link: LinkId) -> Option<T> {
        self.get(link)?;
        self.free.push(link.slot());
        self.slots[link.slot()].take().map(|(_, state)| state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_id_of_a_closed_link_does_not_reach_the_next_link_in_its_slot() {
        let mut table = LinkTable::new();
        let closed = table.insert("closed");
        table.remove(closed);
        let next = table.insert("next");

        assert_eq!(next.slot(), closed.slot());
        assert_eq!(table.get(closed), None);
        assert_eq!(table.get_mut(closed), None);
        assert_eq!(table.remove(closed), None);
        assert_eq!(table.get(next), Some(&"next"));
    }
}
