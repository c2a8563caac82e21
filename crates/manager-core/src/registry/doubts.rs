//! What a copy of the state cannot vouch for: who is still an admin, and which volume a name means.
//!
//! A revocation that the copy lacks is known only to the servers. So the copy's admins are refused, even
//! for reading, until the servers have shown their revocations, or the manager's key has vouched for one.
//! The doubt is stored, so that neither a restart nor a further restore ends it.
//!
//! Another manager may have given a name to a new volume, on servers of which the copy knows nothing. No
//! server can rule that out, so a name is refused until an admin has confirmed it by id.

use stonework_control::{Refusal, RefusalKind};
use stonework_map::{Group, PublicKey, ServerId, VolumeId};

use super::{Registry, members};
use crate::audit::audit;
use crate::names::UNNAMED;

impl Registry {
    pub(crate) fn doubts_admins(&self) -> bool {
        !self.meta.doubts.admins.is_empty()
    }

    pub(crate) fn check_undoubted(&self, admin: &PublicKey) -> Result<(), Refusal> {
        if !self.meta.doubts.admins.contains(admin) || !self.is_admin(admin) {
            return Ok(());
        }
        let state = match self.meta.is_blank {
            true => "the manager's database was empty",
            false => "the manager's state is from a back-up or a copy",
        };
        let message = format!(
            "{state}, and too few servers have reported to tell whether this admin is revoked"
        );
        Err(Refusal::new(RefusalKind::Unavailable, message)
            .hint("start the servers, or run `stonework manager resume --manager-key FILE`"))
    }

    pub(crate) fn vouch_for(&mut self, admin: &PublicKey) {
        self.state.meta.doubts.admins.remove(admin);
    }

    /// Ends the doubt once m members of most groups have shown their revocations. A confirmed
    /// revocation is at 2f+1 correct members of each group that existed then, so m members include one.
    pub(crate) fn review_doubts(&mut self, has_shown: impl Fn(ServerId) -> bool) {
        let is_earlier = |group: &&Group| !self.meta.doubts.later_groups.contains(&group.id);
        let is_heard = |group: &&Group| {
            members(group).filter(|&it| has_shown(it)).count() >= group.code.data()
        };
        let earlier = self.all_groups().filter(is_earlier);
        if 2 * earlier.clone().filter(is_heard).count() > earlier.count() {
            self.state.meta.doubts = Default::default();
        }
    }

    pub(crate) fn check_name_is_confirmed(&self, id: VolumeId) -> Result<(), Refusal> {
        if !self.doubts_name(id) {
            return Ok(());
        }
        let name = &self.volumes[&id].name;
        let message = format!(
            "the manager's state is from a back-up or a copy, so {name} may since have been given to \
             another volume than the one with the id {id}"
        );
        Err(Refusal::new(RefusalKind::Invalid, message).hint(format!(
            "if that is the volume that you mean, run `stonework manager confirm {name}={id}`"
        )))
    }

    pub(crate) fn doubts_name(&self, id: VolumeId) -> bool {
        let entry = &self.volumes[&id];
        entry.has_doubtful_name && !entry.name.starts_with(UNNAMED)
    }

    pub(crate) fn doubts_names_of(&self, tenant: &str) -> bool {
        self.may_doubt_names && (self.volumes_of(Some(tenant), None)).any(|id| self.doubts_name(id))
    }

    pub(crate) fn confirm_name(&mut self, name: &str, id: VolumeId) -> Result<(), Refusal> {
        // A deletion may need a salvage, and has taken the name away.
        let deleted = self.bearers_of(name).find(|&it| it == id);
        let meant = self.find_volume(name).or_else(|none| deleted.ok_or(none))?;
        if meant != id {
            let message = format!("{name} has the id {meant}, and not {id}");
            return Err(Refusal::new(RefusalKind::Invalid, message)
                .hint("`stonework volume list --json` gives each volume's id"));
        }
        audit!(INFO, volume = name, volume_id = id.0, "confirmed a name");
        self.state.volumes.edit(&id).has_doubtful_name = false;
        Ok(())
    }
}
