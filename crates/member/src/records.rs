//! The newest records that a server has seen.
//!
//! A record is kept for good, even when it no longer names the server. Otherwise a liar could replay
//! an older one, and have a deposed holder's log confirmed again.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::{StreamExt, stream};
use stonework_map::{
    Ballot, DeletedVolumes, Group, GroupId, GroupProposal, Proposal, PublicKey, Record, Seat,
    Signed, Verified, Volume, VolumeId,
};
use stonework_mutant::mutant;
use stonework_storage::{Change, Key, Storage};
use stonework_task::Context;

use crate::rows::{self, SERVER, Table};
use crate::summaries::Stale;

/// The rows that a starting server reads side by side.
const LOAD_WINDOW: usize = 64;

struct Kept {
    record: Verified<Volume>,
    durable_revision: Rc<Cell<u64>>,
}

pub struct Records {
    context: Context,
    storage: Rc<dyn Storage>,
    stale: Stale,
    volumes: RefCell<BTreeMap<VolumeId, Kept>>,
    groups: RefCell<BTreeMap<GroupId, Verified<Group>>>,
    /// The shares that the volumes' records name.
    shares: RefCell<BTreeSet<(GroupId, VolumeId)>>,
    /// Only those for a revision above the record's, since a restored manager prefers a record.
    proposals: RefCell<BTreeMap<VolumeId, Verified<Proposal>>>,
    /// The last of each group. One counts only until the record that it follows is replaced.
    group_proposals: RefCell<BTreeMap<GroupId, Verified<GroupProposal>>>,
    deleted: RefCell<BTreeMap<GroupId, DeletedVolumes>>,
    /// How often the records name each key, as a user or as a member.
    named: RefCell<BTreeMap<PublicKey, usize>>,
}

impl Records {
    pub fn new(context: &Context, storage: &Rc<dyn Storage>, stale: &Stale) -> Self {
        Self {
            context: context.clone(),
            storage: storage.clone(),
            stale: stale.clone(),
            volumes: RefCell::default(),
            groups: RefCell::default(),
            shares: RefCell::default(),
            proposals: RefCell::default(),
            group_proposals: RefCell::default(),
            deleted: RefCell::default(),
            named: RefCell::default(),
        }
    }

    /// Reads the records among these rows, and returns the keys of those that are unreadable.
    pub async fn load(&self, rows: &[(Table, Key)]) -> Vec<Key> {
        let loads = stream::iter(rows).map(async |&(table, key)| {
            let is_unreadable = self.load_row(table, key).await.is_none();
            is_unreadable.then_some(key)
        });
        let unreadable = loads.buffered(LOAD_WINDOW).filter_map(std::future::ready);
        unreadable.collect().await
    }

    async fn load_row(&self, table: Table, key: Key) -> Option<()> {
        match table {
            Table::Record => {
                let record = self.read::<Volume>(key).await?;
                let revision = record.revision;
                self.insert_volume(record).set(revision);
            }
            Table::Group => self.insert_group(self.read(key).await?),
            Table::Proposal => {
                let proposal = self.read::<Proposal>(key).await?;
                self.proposals.borrow_mut().insert(key.volume, proposal);
            }
            Table::GroupProposal => {
                let proposal = self.read::<GroupProposal>(key).await?;
                mutant!(forgets_group_proposals => return Some(()));
                (self.group_proposals.borrow_mut()).insert(proposal.group.id, proposal);
            }
            _ => {}
        }
        Some(())
    }

    async fn read<T: Record>(&self, key: Key) -> Option<Verified<T>> {
        let signed: Signed<T> = rows::read(&*self.storage, key).await.ok()?;
        signed.verified_before().ok()
    }

    pub fn volume(&self, id: VolumeId) -> Option<Verified<Volume>> {
        let volumes = self.volumes.borrow();
        volumes.get(&id).map(|kept| kept.record.clone())
    }

    /// The revision of the volume's record, or 0 if there is none.
    pub fn revision(&self, id: VolumeId) -> u64 {
        self.volume(id).map_or(0, |record| record.revision)
    }

    /// The revision that a crash would leave at least.
    pub fn durable_revision(&self, id: VolumeId) -> u64 {
        let volumes = self.volumes.borrow();
        volumes
            .get(&id)
            .map_or(0, |kept| kept.durable_revision.get())
    }

    pub fn volumes(&self) -> Vec<Verified<Volume>> {
        let volumes = self.volumes.borrow();
        volumes.values().map(|kept| kept.record.clone()).collect()
    }

    /// The volumes whose records name a share of the group.
    pub fn volumes_in(&self, group: GroupId) -> Vec<VolumeId> {
        let range = (group, VolumeId(0))..=(group, VolumeId(u64::MAX));
        Vec::from_iter(self.shares.borrow().range(range).map(|&(_, id)| id))
    }

    pub fn group(&self, id: GroupId) -> Option<Verified<Group>> {
        self.groups.borrow().get(&id).cloned()
    }

    pub fn groups(&self) -> Vec<Verified<Group>> {
        self.groups.borrow().values().cloned().collect()
    }

    /// The revision of the group's record, or 0 if there is none.
    pub fn group_revision(&self, id: GroupId) -> u64 {
        self.group(id).map_or(0, |group| group.revision)
    }

    pub fn proposal(&self, id: VolumeId) -> Option<Verified<Proposal>> {
        self.proposals.borrow().get(&id).cloned()
    }

    /// The proposal that follows the group's record.
    pub fn group_proposal(&self, id: GroupId) -> Option<Signed<GroupProposal>> {
        let proposals = self.group_proposals.borrow();
        let proposal = proposals.get(&id)?;
        (proposal.after == self.group_revision(id)).then(|| proposal.signed().clone())
    }

    /// As many of those as a report takes.
    pub fn group_proposals(&self) -> Vec<Signed<GroupProposal>> {
        let proposals = self.group_proposals.borrow();
        let open = proposals.keys().filter_map(|&id| self.group_proposal(id));
        open.take(Ballot::PAGE).collect()
    }

    /// The digest of the deleted volumes of the groups that have this key as a member's.
    pub fn deletions_digest(&self, key: &PublicKey) -> u64 {
        let deleted = self.deleted.borrow();
        let own = deleted.iter().filter(|(id, _)| self.is_member(**id, key));
        DeletedVolumes::digest(own.map(|(_, it)| it))
    }

    /// The first so many of those volumes that follow this one.
    pub fn deletions(&self, key: &PublicKey, after: VolumeId, count: usize) -> Vec<VolumeId> {
        let deleted = self.deleted.borrow();
        let own = deleted.iter().filter(|(id, _)| self.is_member(**id, key));
        let mut ids = Vec::from_iter(own.flat_map(|(_, it)| it.after(after).take(count)));
        ids.sort_unstable();
        ids.truncate(count);
        ids
    }

    fn is_member(&self, group: GroupId, key: &PublicKey) -> bool {
        (self.group(group)).is_some_and(|it| it.position_of(key).is_some())
    }

    /// Whether a volume's record has this key as its user's, or a group's as a member's.
    pub fn names(&self, key: &PublicKey) -> bool {
        self.named.borrow().contains_key(key)
    }

    /// Keeps a newer record. `batch` has what must reach the disk together with it.
    pub fn keep_volume(&self, record: Verified<Volume>, mut batch: Vec<Change>) {
        let (id, revision) = (record.id, record.revision);
        assert!(revision > self.revision(id));
        batch.push(rows::put(Table::Record.key(id, 0), record.signed()));
        if (self.proposal(id)).is_some_and(|proposal| proposal.volume.revision <= revision) {
            self.proposals.borrow_mut().remove(&id);
            batch.push(rows::remove(Table::Proposal.key(id, 0)));
        }
        self.storage.apply(batch);

        let durable_revision = self.insert_volume(record);
        let (durable, stale) = (self.storage.sync(), self.stale.clone());
        let note = async move {
            durable.await;
            durable_revision.update(|known| known.max(revision));
            stale.mark(id);
        };
        self.context.spawn(note).detach();
    }

    /// Keeps a newer record.
    pub fn keep_group(&self, group: Verified<Group>) {
        assert!(group.revision > self.group_revision(group.id));
        let key = Table::Group.key(SERVER, group.id.0.into());
        self.storage.apply(vec![rows::put(key, group.signed())]);
        self.insert_group(group);
    }

    /// Keeps a proposal, unless there is a record of its revision or a later proposal.
    pub fn offer_proposal(&self, proposal: Verified<Proposal>) {
        let id = proposal.volume.id;
        let rank = |proposal: &Proposal| (proposal.volume.revision, proposal.term);
        if proposal.volume.revision > self.revision(id)
            && (self.proposal(id)).is_none_or(|kept| rank(&kept) < rank(&proposal))
        {
            let row = rows::put(Table::Proposal.key(id, 0), proposal.signed());
            self.storage.apply(vec![row]);
            self.proposals.borrow_mut().insert(id, proposal);
        }
    }

    /// Keeps a proposal that follows the group's record. Its term has the server's promise.
    pub fn offer_group_proposal(&self, proposal: Verified<GroupProposal>) {
        let id = proposal.group.id;
        if let Some(record) = self.group(id).filter(|it| it.revision == proposal.after)
            && self.group_proposals.borrow().get(&id) != Some(&proposal)
        {
            // Only the record stands in for the proposal that this one replaces, so no crash may part them.
            let key = |table: Table| table.key(SERVER, id.0.into());
            self.storage.apply(vec![
                rows::put(key(Table::Group), record.signed()),
                rows::put(key(Table::GroupProposal), proposal.signed()),
            ]);
            self.group_proposals.borrow_mut().insert(id, proposal);
        }
    }

    /// Writes a damaged row of a record, a group or a proposal again, from memory.
    pub fn mend(&self, table: Table, key: Key) {
        let put = match table {
            Table::Record => (self.volume(key.volume)).map(|kept| rows::put(key, kept.signed())),
            Table::Proposal => {
                (self.proposal(key.volume)).map(|kept| rows::put(key, kept.signed()))
            }
            Table::GroupProposal => {
                (self.group_proposal(GroupId(key.number as u32))).map(|kept| rows::put(key, &kept))
            }
            _ => (self.group(GroupId(key.number as u32))).map(|kept| rows::put(key, kept.signed())),
        };
        self.storage.apply(vec![put.unwrap_or(rows::remove(key))]);
    }

    /// Returns the volume's durable revision, which this leaves as it is.
    fn insert_volume(&self, record: Verified<Volume>) -> Rc<Cell<u64>> {
        if let Some(group) = DeletedVolumes::keeper_of(&record) {
            let mut deleted = self.deleted.borrow_mut();
            deleted.entry(group).or_default().insert(record.id);
        }
        let mut volumes = self.volumes.borrow_mut();
        let old = volumes.remove(&record.id);
        let mut shares = self.shares.borrow_mut();
        for share in old.iter().flat_map(|it| &it.record.shares) {
            shares.remove(&(share.group, record.id));
        }
        shares.extend(record.shares.iter().map(|it| (it.group, record.id)));
        let user = |record: &Volume| record.user.map(|user| user.key);
        self.recount(
            old.as_ref().and_then(|old| user(&old.record)),
            user(&record),
        );

        let durable_revision = old.map(|old| old.durable_revision).unwrap_or_default();
        let kept = Kept {
            record,
            durable_revision: durable_revision.clone(),
        };
        volumes.insert(kept.record.id, kept);
        durable_revision
    }

    fn insert_group(&self, group: Verified<Group>) {
        let old = self.groups.borrow_mut().insert(group.id, group.clone());
        let old_seats = old.iter().flat_map(|old| old.sources());
        let key = |(_, seat): (_, &Seat)| seat.endpoint.key;
        self.recount(old_seats.map(key), group.sources().map(key));
    }

    fn recount(
        &self,
        old: impl IntoIterator<Item = PublicKey>,
        new: impl IntoIterator<Item = PublicKey>,
    ) {
        let mut named = self.named.borrow_mut();
        for key in new {
            *named.entry(key).or_default() += 1;
        }
        for key in old {
            let count = named.get_mut(&key).expect("the old record was counted");
            *count -= 1;
            if *count == 0 {
                named.remove(&key);
            }
        }
    }
}
