//! The volumes' entries: what is wanted of each, how its records are signed, and the indexes that follow them.

use std::collections::{BTreeMap, BTreeSet};

use stonework_control::{Refusal, RefusalKind};
use stonework_map::{
    Credentials, DeletedVolumes, Demands, Endpoint, GroupId, Limits, LoanDemand, LogId,
    LostMembers, Proposal, ServerId, Signed, Volume, VolumeId,
};

use super::state::Stored;
use super::{Event, RecordRef, Registry, VolumeEntry, log_members, next, sources};
use crate::names;

impl Registry {
    pub(crate) fn volume_names(&self) -> &BTreeMap<String, VolumeId> {
        &self.volume_names
    }

    pub(crate) fn find_volume(&self, name: &str) -> Result<VolumeId, Refusal> {
        names::check_is_no_snapshot(name)?;
        self.volume_names
            .get(name)
            .copied()
            .ok_or_else(|| names::not_found("volume", name))
    }

    /// The volume with this name, and the deleted ones that had it and still need their logs.
    pub(crate) fn bearers_of(&self, name: &str) -> impl Iterator<Item = VolumeId> {
        let newest_first = self.kept_volumes.iter().rev().copied();
        newest_first.filter(move |id| self.state.volumes[id].name == name)
    }

    /// The same as [`Self::find_volume`], for a change. What is wanted of an old record could undo a later one.
    pub(crate) fn find_volume_to_change(&self, name: &str) -> Result<VolumeId, Refusal> {
        let id = self.find_volume(name)?;
        super::images::check_is_no_draft(name)?;
        self.check_relearned(id)?;
        self.check_name_is_confirmed(id)?;
        Ok(id)
    }

    pub(crate) fn check_relearned(&self, id: VolumeId) -> Result<(), Refusal> {
        let VolumeEntry {
            name,
            needs_relearning,
            ..
        } = &self.state.volumes[&id];
        if !needs_relearning {
            return Ok(());
        }
        let message =
            format!("since the restore, too few servers have told what they know of {name}");
        Err(Refusal::new(RefusalKind::Unavailable, message).hint("start the servers that are down"))
    }

    /// Refuses a name whose last volume is deleted or renamed only in the database. A restore would give the name
    /// back to that volume.
    pub(crate) fn check_name_is_released(&self, name: &str) -> Result<(), Refusal> {
        let mut entries = self.losing_names.iter().map(|id| &self.state.volumes[id]);
        let keeps_name = |it: &VolumeEntry| {
            it.awaits_deletion() && it.name == name
                || it.record.name == name && it.is_being_renamed()
        };
        if !entries.any(keeps_name) {
            return Ok(());
        }
        let message = format!(
            "the name {name} is not free yet: too few servers have confirmed that its last volume has lost it"
        );
        Err(Refusal::new(RefusalKind::Unconfirmed, message)
            .hint("start the servers that are down, or choose another name"))
    }

    pub(crate) fn kept_volumes(&self) -> &BTreeSet<VolumeId> {
        &self.kept_volumes
    }

    /// The volume's newest records, and what is demanded of its holder.
    pub(crate) fn credentials(&self, id: VolumeId) -> Credentials {
        let entry = &self.state.volumes[&id];
        let groups = (entry.record.groups().into_iter()).map(|it| self.state.groups[&it].0.clone());
        Credentials {
            volume: entry.record.0.clone(),
            groups: groups.collect(),
            endpoints: self.endpoints_for(&entry.record),
            demands: Demands {
                claim: Default::default(),
                clean: self.is_cleaning_wanted(id),
                retire: self.log_to_leave(id),
                pins: entry.demanded_pins().collect(),
                mode: self.mode(id),
                barriers: self.barriers(id),
                has_readers: self.has_readers(id),
                repair: self.repair(id),
                loan: self.loan_demand(id),
                commit_delay_seconds: self.commit_delay_seconds(id),
            },
            grant: None,
            keys: Vec::new(),
        }
    }

    /// A holder stops reading when it asks for a new log, so it is not told to while no record can be made.
    fn log_to_leave(&self, id: VolumeId) -> Option<LogId> {
        let entry = &self.state.volumes[&id];
        (entry.retiring_log).filter(|_| entry.is_retiring() && !self.unchecked.contains(&id))
    }

    /// The endpoints that the records of the volume's groups lack. The planner brings those up to date only
    /// after a while, and not at all during a recovery.
    fn endpoints_for(&self, volume: &Volume) -> Vec<Endpoint> {
        let mut endpoints = Vec::from_iter(log_members(volume).filter_map(|it| self.endpoint(it)));
        let groups = volume.groups().into_iter();
        for (_, seat) in groups.flat_map(|it| self.state.group(it).sources()) {
            let present = self.endpoint(seat.endpoint.server);
            let is_missing = |it: &Endpoint| *it != seat.endpoint && !endpoints.contains(it);
            endpoints.extend(present.filter(is_missing));
        }
        endpoints
    }

    /// Changes whenever the holder needs new credentials that its own commits would not bring.
    pub(crate) fn news(&self, id: VolumeId) -> u64 {
        let entry = &self.state.volumes[&id];
        let volume = &entry.record;
        let groups =
            Vec::from_iter((volume.groups().into_iter()).map(|it| self.state.group(it).revision));
        let servers = log_members(volume).filter_map(|it| self.state.servers.get(&it));
        let relocations: u64 = servers.map(|it| it.relocations).sum();
        // A stuck volume does not ask for its record, so this must have all that could end its wait.
        let log = (
            volume.user.is_none().then_some(volume.log.id),
            volume.log.lost_members,
        );
        let repair = self.due_repair(id).map(|it| (self.meta.term, it));
        let news = (
            (volume.generation, log),
            volume.size_bytes,
            volume.limits,
            (entry.retiring_log, self.log_to_leave(id), repair),
            (self.is_cleaning_wanted(id), self.loan_demand(id)),
            volume.is_flattening(),
            (self.mode(id), self.has_readers(id), self.barriers(id).asked),
            volume.grants.epoch,
            (
                entry.demanded_pins().last(),
                volume.pins.len(),
                volume.pins.last().map(|it| it.id),
                volume.snapshots().count(),
                (volume.grants.fenced.last()).filter(|_| volume.user.is_some()),
            ),
            groups,
            relocations,
        );
        digest(&news)
    }

    /// Whether one of the volume's groups has an epoch that its record does not name yet.
    pub(crate) fn has_old_epoch(&self, volume: &Volume) -> bool {
        volume
            .shares
            .iter()
            .any(|share| share.epoch < self.state.group(share.group).epoch)
    }

    pub(crate) fn next_volume_id(&mut self) -> VolumeId {
        VolumeId(next(&mut self.state.meta.last_number))
    }

    /// A first record has no earlier log to be proposed to, and its id has never been used.
    pub(crate) fn create_volume(&mut self, name: String, volume: Volume) {
        assert!(self.is_current() && volume.revision == volume.log.id.0);
        assert!(
            !self.volume_names.contains_key(&name) && !self.state.volumes.contains_key(&volume.id)
        );
        self.put_volume(VolumeEntry::new(name, self.sign(volume)));
    }

    pub(crate) fn want_size(&mut self, id: VolumeId, size_bytes: u64, added: Vec<GroupId>) {
        let entry = self.want(id);
        entry.size_bytes = size_bytes;
        entry.wanted_groups.extend(added);
    }

    pub(crate) fn want_reconnection(&mut self, id: VolumeId) {
        let entry = self.state.volumes.edit(&id);
        entry.reconnect_below_bytes = entry.size_bytes;
        self.tell_attached(id);
    }

    pub(crate) fn want_limits(&mut self, id: VolumeId, limits: Limits) {
        self.want(id).limits = limits;
    }

    pub(crate) fn want_fence(&mut self, id: VolumeId) {
        self.want(id).needs_fence = true;
    }

    /// Takes away the volume's name and its attachments at once.
    pub(crate) fn want_deletion(&mut self, id: VolumeId) {
        for attachment in Vec::from_iter(self.all_attached(id).map(|(it, _)| it)) {
            self.detach(attachment);
        }
        self.volume_names.remove(&self.state.volumes[&id].name);
        let entry = self.want(id);
        (entry.is_deleted, entry.needs_fence) = (true, true);
        self.losing_names.insert(id);
    }

    /// Tells the holder to leave the present log. An idle volume just gets a new one.
    pub(crate) fn want_new_log(&mut self, id: VolumeId) {
        if !self.state.volumes[&id].is_retiring() {
            let entry = self.want(id);
            entry.retiring_log = Some(entry.record.log.id);
            self.tell_attached(id);
        }
    }

    /// Has the present log ended without these members.
    pub(crate) fn want_salvage(&mut self, id: VolumeId, lost: LostMembers) {
        let entry = self.want(id);
        entry.salvaged_log = Some((entry.record.log.id, lost));
        if entry.record.is_idle() {
            self.want_new_log(id);
        } else if !entry.record.log.is_fenced {
            self.want_fence(id);
        }
    }

    /// A log can last for months, and the consent must not wake in another outage.
    pub(crate) fn forget_salvage(&mut self, id: VolumeId) {
        self.state.volumes.edit(&id).salvaged_log = None;
        self.note_ended_consent(&format!("the salvage of volume {id}"));
    }

    /// Has the volume looked at for a record that follows from no change to its entry.
    pub(crate) fn want_record(&mut self, id: VolumeId) {
        self.events.push(Event::RecordWanted(id));
    }

    /// Tells the holders of these volumes to clean, and no others.
    pub(crate) fn want_cleanings(&mut self, volumes: BTreeSet<VolumeId>) {
        let changed = &volumes ^ &self.wanted_cleanings;
        self.wanted_cleanings = volumes;
        changed.into_iter().for_each(|id| self.tell_attached(id));
    }

    pub(crate) fn is_cleaning_wanted(&self, id: VolumeId) -> bool {
        self.wanted_cleanings.contains(&id)
    }

    /// Tells the volume's holder what to do about its loan.
    pub(crate) fn demand_of_loan(&mut self, id: VolumeId, demand: LoanDemand) {
        let earlier = match demand {
            LoanDemand::None => self.loan_demands.remove(&id),
            _ => self.loan_demands.insert(id, demand),
        };
        if earlier.unwrap_or_default() != demand {
            self.tell_attached(id);
        }
    }

    pub(crate) fn loan_demand(&self, id: VolumeId) -> LoanDemand {
        self.loan_demands.get(&id).copied().unwrap_or_default()
    }

    /// The volumes that have such a demand.
    pub(crate) fn loan_demands(&self) -> impl Iterator<Item = VolumeId> {
        self.loan_demands.keys().copied()
    }

    /// Notes what a proposal takes, which is stored before any server hears of the proposal.
    pub(crate) fn set_proposed_space(
        &mut self,
        id: VolumeId,
        spaces: BTreeMap<ServerId, crate::needs::Space>,
    ) {
        self.state.volumes.edit(&id).proposed_space = spaces;
    }

    /// Notes that there is a proposal, though it takes no space.
    pub(crate) fn note_proposal(&mut self, id: VolumeId) {
        let entry = self.state.volumes.edit(&id);
        let server = entry.record.log.members[0].server;
        entry.proposed_space.entry(server).or_default();
    }

    pub(super) fn want(&mut self, id: VolumeId) -> &mut VolumeEntry {
        self.events.push(Event::RecordWanted(id));
        self.state.volumes.edit(&id)
    }

    /// The proposal, in this term, of the record that is to follow a volume's.
    pub(crate) fn sign_proposal(&self, volume: Volume) -> Signed<Proposal> {
        assert_eq!(volume.revision, self.state.volume(volume.id).revision + 1);
        let term = self.state.meta.term;
        self.sign(Proposal { term, volume }).signed().clone()
    }

    /// Signs a volume's next record, which enough members of its log have stored as a proposal.
    /// `is_fence` says that it was made for [`VolumeEntry::needs_fence`].
    pub(crate) fn sign_volume(&mut self, volume: Volume, is_fence: bool) {
        let mut entry = self.state.volumes[&volume.id].clone();
        assert_eq!(volume.revision, entry.record.revision + 1);
        if is_fence {
            entry.needs_fence = false;
            entry.fenced_at = if volume.log.is_fenced {
                volume.revision
            } else {
                0
            };
        }
        let unvoided = entry.ended_attachments.len();
        entry.note_grants(&volume);
        entry.note_snapshots(&volume);
        entry.note_contents(&volume);
        self.note_repairs(&mut entry, &volume);
        if !is_fence
            && (entry.ended_attachments.len() < unvoided
                || volume.grants.epoch != entry.record.grants.epoch)
        {
            entry.fenced_at = volume.revision;
        }
        entry.proposed_space.clear();
        let id = volume.id;
        entry.record = Stored(self.sign(volume));
        self.put_volume(entry);
        self.delete_inheriting_backup_snapshots(id);
    }

    pub(crate) fn rename_volume(&mut self, id: VolumeId, name: String) {
        let entry = self.state.volumes[&id].clone();
        self.put_volume(VolumeEntry {
            name,
            has_doubtful_name: false,
            ..entry
        });
        self.events.push(Event::RecordWanted(id));
        self.tell_attached(id);
    }

    /// Stores a volume's entry in place of any that it has, and has its record sent to whoever this
    /// one or the last names.
    pub(super) fn put_volume(&mut self, mut entry: VolumeEntry) {
        let (id, record) = (entry.record.id, entry.record.clone());
        self.reinstate_groups_of(&record);
        let mut servers = BTreeSet::from_iter(log_members(&record));
        let mut groups = record.groups();
        let mut old_news = None;
        if let Some(old) = self.state.volumes.get(&id) {
            // The consent names positions, which other servers may have by now.
            entry
                .salvaged_log
                .take_if(|_| old.record.log.members != record.log.members);
            servers.extend(log_members(&old.record));
            groups.extend(old.record.groups());
            old_news = Some(self.news(id));
            self.unindex_volume(id);
        }

        servers.extend(
            groups
                .into_iter()
                .flat_map(|it| sources(self.state.group(it))),
        );
        self.state.volumes.insert(id, entry);
        self.prune_notes(id);
        self.index_volume(id);
        self.events.extend(
            servers
                .iter()
                .map(|&it| Event::RecordChanged(it, RecordRef::Volume(id))),
        );
        if old_news != Some(self.news(id)) {
            self.tell_attached(id);
        } else {
            self.tell_standbys(id);
        }
    }

    pub(super) fn index_volume(&mut self, id: VolumeId) {
        self.index_heir(id);
        self.index_marks(id);
        self.index_temporary_snapshots(id);
        let entry = &self.state.volumes[&id];
        let volume: &Volume = &entry.record;
        self.may_doubt_names |= entry.has_doubtful_name;
        if !entry.is_deleted {
            self.volume_names.insert(entry.name.clone(), id);
        }
        if let Some(group) = DeletedVolumes::keeper_of(volume) {
            let volumes = self.group_volumes.entry(group).or_default();
            volumes.deleted.insert(id);
        } else {
            self.kept_volumes.insert(id);
            self.trash.extend(entry.trashed_at_seconds.map(|_| id));
            if entry.awaits_deletion() || entry.is_being_renamed() {
                self.losing_names.insert(id);
            }
            for share in &volume.shares {
                self.group_volumes
                    .entry(share.group)
                    .or_default()
                    .insert(volume, share);
            }
            for server in log_members(volume) {
                self.server_logs.entry(server).or_default().insert(volume);
            }
        }
    }

    fn unindex_volume(&mut self, id: VolumeId) {
        self.unindex_heir(id);
        let entry = &self.state.volumes[&id];
        let volume: &Volume = &entry.record;
        if !entry.is_deleted {
            self.volume_names.remove(&entry.name);
        }
        self.losing_names.remove(&id);
        self.trash.remove(&id);
        if self.kept_volumes.remove(&id) {
            for share in &volume.shares {
                self.group_volumes
                    .entry(share.group)
                    .or_default()
                    .remove(volume, share);
            }
            for server in log_members(volume) {
                self.server_logs.entry(server).or_default().remove(volume);
            }
        }
    }
}

pub(super) fn digest(news: &impl borsh::BorshSerialize) -> u64 {
    let hash = blake3::hash(&borsh::to_vec(news).expect("writing to memory cannot fail"));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
