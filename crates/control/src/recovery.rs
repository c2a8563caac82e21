//! How a manager whose state is out of date finds that out, and relearns what it has signed since.
//!
//! A manager cannot tell a restored or copied state from its newest. So every report of a server
//! shows the newest records that the server holds. If one is ahead of the state, the manager has
//! the servers show all their records, in pages, and the nodes prove their attachments with their
//! grants.
//!
//! **Invariant.** All that is shown bears the manager's own signature, so a liar can withhold
//! records but not invent any.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use stonework_map::{Grant, Group, GroupId, Record, Signed, Volume, VolumeId};

use crate::{Revocation, Role};

/// The manager's word that its state has reached a revision. It shows changes that leave no other
/// signed trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RevisionProof {
    /// From the one counter that all records take their revisions from.
    pub revision: u64,
    /// The revision with which this start of the manager began. A server that shows the proof has
    /// promised, durably, to take no record below it from anyone but the manager.
    pub term: u64,
}

impl Record for RevisionProof {
    const DOMAIN: &'static str = "stonework 2 mark";

    fn is_well_formed(&self) -> bool {
        true
    }
}

/// Something that the manager once signed, shown back to it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum SignedRecord {
    RevisionProof(Signed<RevisionProof>),
    Group(Signed<Group>),
    Volume(Signed<Volume>),
    Revocation(Signed<Revocation>),
}

/// Names a record. Records are sent in this order, because revocations are the most urgent, and a
/// volume must never arrive before its groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum RecordId {
    Revocation(u64),
    Group(GroupId),
    Volume(VolumeId),
}

impl RecordId {
    /// Below that of any record.
    pub const BEFORE_ALL: Self = Self::Revocation(0);
}

impl SignedRecord {
    /// The id of the group, volume or revocation. A [`RevisionProof`] has none.
    pub fn id(&self) -> Option<RecordId> {
        match self {
            Self::RevisionProof(_) => None,
            Self::Revocation(revocation) => Some(RecordId::Revocation(revocation.claim().revision)),
            Self::Group(group) => Some(RecordId::Group(group.claim().id)),
            Self::Volume(volume) => Some(RecordId::Volume(volume.claim().id)),
        }
    }
}

/// One page of the records that a server holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordPage {
    /// The [`ManagerCommands::recovery_cursor`](crate::ManagerCommands::recovery_cursor) that it
    /// answers.
    pub after: RecordId,
    /// The next records, in order. The page after the last is empty.
    pub records: Vec<SignedRecord>,
}

impl RecordPage {
    /// A page ends once it has this many bytes.
    const PAGE_BYTES: usize = 128 << 10;

    /// The page that follows `after`, out of all the records, which may come in any order.
    pub fn page<'a>(
        after: RecordId,
        groups: impl Iterator<Item = &'a Signed<Group>>,
        volumes: impl Iterator<Item = &'a Signed<Volume>>,
    ) -> Self {
        let mut groups: Vec<_> = groups
            .filter(|group| RecordId::Group(group.claim().id) > after)
            .collect();
        let mut volumes: Vec<_> = volumes
            .filter(|volume| RecordId::Volume(volume.claim().id) > after)
            .collect();
        groups.sort_unstable_by_key(|record| record.claim().id);
        volumes.sort_unstable_by_key(|record| record.claim().id);

        let groups = groups.into_iter().cloned().map(SignedRecord::Group);
        let volumes = volumes.into_iter().cloned().map(SignedRecord::Volume);
        let mut bytes = 0;
        let records = groups.chain(volumes).take_while(|record| {
            let fits = bytes < Self::PAGE_BYTES;
            bytes += borsh::object_length(record).unwrap_or(0);
            fits
        });
        Self {
            after,
            records: records.collect(),
        }
    }
}

/// What a recovery has found that the admin must look at. Long lists are cut short.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Recovered {
    /// Volumes whose names are lost.
    pub unnamed_volumes: Vec<String>,
    /// Servers whose names and failure domains are lost.
    pub unnamed_servers: Vec<String>,
    /// Gateways and library clients whose names are lost.
    pub unnamed_nodes: Vec<String>,
    /// Servers that have not yet shown their records.
    pub unheard_servers: Vec<String>,
}

/// A node's proof that a volume is attached to it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttachmentProof {
    /// What the node is.
    pub role: Role,
    /// The volume's record, as of the grant or later.
    pub volume: Signed<Volume>,
    /// The node's grant, which names the attachment and the volume.
    pub grant: Signed<Grant>,
}

#[cfg(test)]
mod tests {
    use stonework_map::{Code, Generation, NodeKey};

    use super::*;

    #[test]
    fn the_pages_show_every_record_once_in_whatever_order_the_server_keeps_them() {
        let manager = NodeKey::from_seed([1; 32]);
        let volume = |id| Volume {
            id: VolumeId(id),
            revision: 1,
            size_bytes: 1 << 40,
            block_bytes: 4096,
            code: Code::default(),
            groups: (1..=256).map(GroupId).collect(),
            generation: Generation(1),
            read_generation: Generation(1),
            limits: Default::default(),
            deleted: false,
            keeps_data: false,
            spared: Vec::new(),
            naming: Default::default(),
        };
        let volumes: Vec<_> = (1..=400)
            .map(|number| Signed::new(volume(number * 77 % 401), &manager))
            .collect();
        let mut shown = vec![RecordId::BEFORE_ALL];
        let mut pages = 0;
        while let page = RecordPage::page(shown[shown.len() - 1], [].iter(), volumes.iter())
            && !page.records.is_empty()
        {
            shown.extend(page.records.iter().filter_map(SignedRecord::id));
            pages += 1;
        }
        assert!(
            pages > 1
                && shown[1..]
                    .iter()
                    .copied()
                    .eq((1..=400).map(|id| RecordId::Volume(VolumeId(id))))
        );
    }
}
