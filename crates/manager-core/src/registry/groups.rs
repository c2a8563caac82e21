//! The records of groups: what each says, and who hears of it. All but a group's first [wait](super::group_changes)
//! for its members before they are signed.

use stonework_map::{
    Code, DeletedVolumes, Epoch, Group, GroupId, Position, Seat, ServerId, Verified, VolumeId,
};

use super::state::Stored;
use super::{Event, GroupVolumes, RecordRef, Registry, members, sources};

const NARROWEST_CODE: Code = Code::ALL[0];

impl Registry {
    pub(crate) fn volumes_in(&self, group: GroupId) -> &GroupVolumes {
        &self.group_volumes[&group]
    }

    /// Each group with its volumes.
    pub(crate) fn groups_with_volumes(&self) -> impl Iterator<Item = (&Group, &GroupVolumes)> {
        (self.all_groups()).map(|it| (it, self.volumes_in(it.id)))
    }

    /// The deleted volumes whose records the server is to [keep](crate::deletions).
    pub(crate) fn deletions_for(&self, server: ServerId) -> impl Iterator<Item = VolumeId> {
        (self.deletions_at(server)).flat_map(|it| it.after(VolumeId(0)))
    }

    pub(crate) fn deletions_digest(&self, server: ServerId) -> u64 {
        DeletedVolumes::digest(self.deletions_at(server))
    }

    /// A server does not know that one of its groups is retired, and goes on keeping that one's too.
    fn deletions_at(&self, server: ServerId) -> impl Iterator<Item = &DeletedVolumes> {
        let groups = self.servers[&server].groups_ever.iter();
        let own = groups.filter(move |&&id| members(self.group(id)).any(|it| it == server));
        own.map(|&id| &self.volumes_in(id).deleted)
    }

    /// The servers take the positions in the order given.
    pub(crate) fn create_group(&mut self, code: Code, servers: &[ServerId]) -> GroupId {
        let (id, epoch) = (self.next_group_id(), Epoch(1));
        self.state.meta.last_group = id.0;
        let seat = |&server| Seat {
            endpoint: self
                .endpoint(server)
                .expect("only servers that are up get seats"),
            since: epoch,
        };
        let members = servers.iter().map(seat).collect();
        if self.doubts_admins() {
            self.state.meta.doubts.later_groups.insert(id);
        }
        assert!(self.is_current());
        self.put_group(self.sign(Group {
            id,
            revision: self.meta.resumed_at.max(1),
            epoch,
            code,
            members,
            abandoned: Vec::new(),
            former: None,
        }));
        id
    }

    /// Gives a position to `joiner`, under its present key.
    pub(crate) fn replace_member(&mut self, id: GroupId, position: Position, joiner: ServerId) {
        let joiner = self.endpoint(joiner).expect("a joiner has reported");
        let group = self.state.group(id);
        let next = match &group.former {
            None => stonework_ledger::replace_member(group, position, joiner),
            Some(it) if (it.position, it.seat.endpoint.server) == (position, joiner.server) => {
                stonework_ledger::reinstate_former(group, joiner)
            }
            Some(_) => stonework_ledger::abandon_member(group, position, joiner),
        };
        self.want_group(next.expect("the record has room for the leaver"));
    }

    /// Whether the group is wider than it need be, since no volume has its code any more.
    pub(crate) fn can_narrow(&self, group: &Group) -> bool {
        let mut volumes = self.kept_volumes.iter().map(|&id| self.volume(id));
        group.code != NARROWEST_CODE && volumes.all(|it| it.code != group.code)
    }

    /// Gives such a group the narrowest code, and keeps only the first few of these members. No group ends,
    /// since its members keep the [deletions](crate::deletions) of its volumes.
    pub(crate) fn narrow_group(&mut self, id: GroupId, mut members: Vec<Seat>) {
        let old = self.state.group(id);
        assert!(self.can_narrow(old) && old.former.is_none());
        let epoch = Epoch(old.epoch.0 + 1);
        members.truncate(NARROWEST_CODE.width());
        members.iter_mut().for_each(|seat| seat.since = epoch);
        self.want_group(Group {
            revision: old.revision + 1,
            epoch,
            code: NARROWEST_CODE,
            members,
            ..old.clone()
        });
    }

    /// The former member deletes its parts when it hears of this.
    pub(crate) fn dismiss_former(&mut self, id: GroupId) {
        let old = self.state.group(id);
        self.want_group(Group {
            revision: old.revision + 1,
            abandoned: Vec::new(),
            former: None,
            ..old.clone()
        });
    }

    /// Whether the group's record lacks a server's latest address.
    pub(crate) fn has_old_address(&self, group: &Group) -> bool {
        group.sources().any(|(_, seat)| {
            let latest = &self.state.servers[&seat.endpoint.server].address;
            latest
                .as_ref()
                .is_some_and(|it| *it != seat.endpoint.address)
        })
    }

    pub(crate) fn update_addresses(&mut self, id: GroupId) {
        let mut group = self.state.group(id).clone();
        group.revision += 1;
        let former = group.former.iter_mut().map(|former| &mut former.seat);
        for Seat { endpoint, .. } in group.members.iter_mut().chain(former) {
            if let Some(address) = &self.state.servers[&endpoint.server].address {
                endpoint.address.clone_from(address);
            }
        }
        self.want_group(group);
    }

    /// Stores a group's record, and has it sent to whoever this one or the last names.
    pub(super) fn put_group(&mut self, record: Verified<Group>) {
        let id = record.id;
        if (self.groups.get(&id)).is_some_and(|it| it.revision < record.revision) {
            self.group_changes.remove(id);
        }
        let before = Vec::from_iter(
            self.state
                .groups
                .get(&id)
                .into_iter()
                .flat_map(|it| sources(it)),
        );
        let volumes = Vec::from_iter(self.group_volumes.entry(id).or_default().readers());
        for server in sources(&record).filter(|server| !before.contains(server)) {
            self.state.servers.edit(&server).groups_ever.insert(id);
            let records = volumes
                .iter()
                .copied()
                .chain(self.group_volumes[&id].deleted.after(VolumeId(0)))
                .map(RecordRef::Volume)
                .chain([RecordRef::Group(id)]);
            self.events
                .extend(records.map(|record| Event::RecordChanged(server, record)));
        }
        self.events.extend(
            before
                .iter()
                .map(|&server| Event::RecordChanged(server, RecordRef::Group(id))),
        );

        self.state.groups.insert(id, Stored(record));
        for volume in volumes {
            self.tell_attached(volume);
            self.events.push(Event::RecordWanted(volume));
        }
    }
}
