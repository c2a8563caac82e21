//! An admin's calls about volumes and snapshots.

use std::time::Duration;

use stonework_map::{Access, Limits, PinId, VolumeId};

use super::{Error, ManagerClient, all_pages, reply};
use crate::message::{AdminRequest, BadMessage, Reply, Request, Stamp};
use crate::{
    ImageView, Placement, Refusal, RefusalKind, SnapshotName, SnapshotOrigin, SnapshotState,
    SnapshotView, TenancyRequest, TrashRequest, TrashView, VolumeSpec, VolumeView,
};

/// For admins: volumes.
impl ManagerClient {
    /// Creates a volume, which takes no space until it is written.
    pub fn create_volume(&mut self, spec: VolumeSpec) -> Result<VolumeView, Error> {
        reply!(self.give_name(AdminRequest::CreateVolume(spec)), Volume)
    }

    /// Creates a volume, with preferences for the choice of its groups.
    pub fn place_volume(
        &mut self,
        spec: VolumeSpec,
        placement: Placement,
    ) -> Result<VolumeView, Error> {
        reply!(
            self.give_name(AdminRequest::PlaceVolume(spec, placement)),
            Volume
        )
    }

    /// Creates a volume that begins with the contents of a snapshot, and takes no space until it is
    /// written.
    pub fn clone_volume(
        &mut self,
        volume: &str,
        snapshot: &str,
        name: &str,
        placement: Placement,
    ) -> Result<VolumeView, Error> {
        let request = AdminRequest::CloneVolume {
            volume: volume.into(),
            snapshot: snapshot.into(),
            name: name.into(),
            placement,
        };
        reply!(self.give_name(request), Volume)
    }

    /// Has a clone begin to copy all that it inherits, or stop that. It is flat once it has no
    /// [`VolumeView::parent`].
    pub fn flatten_volume(&mut self, name: &str, cancel: bool) -> Result<VolumeView, Error> {
        let request = AdminRequest::FlattenVolume {
            name: name.into(),
            cancel,
        };
        reply!(self.admin(request), Volume)
    }

    /// Lets a volume's log end without the servers that no longer speak for it, which may lose the writes
    /// since its last commit. Without `force` this is refused, with words on what may be lost.
    pub fn salvage_volume(&mut self, name: &str, force: bool) -> Result<VolumeView, Error> {
        let name = name.into();
        reply!(
            self.admin(AdminRequest::SalvageVolume { name, force }),
            Volume
        )
    }

    /// Gives a detached volume the contents of one of its snapshots.
    pub fn roll_back(&mut self, volume: &str, snapshot: &str) -> Result<VolumeView, Error> {
        let request = AdminRequest::RollBack {
            volume: volume.into(),
            snapshot: snapshot.into(),
        };
        reply!(self.admin(request), Volume)
    }

    /// Every volume, by name.
    pub fn list_volumes(&mut self) -> Result<Vec<VolumeView>, Error> {
        all_pages(|last: Option<&VolumeView>| {
            reply!(
                self.admin(AdminRequest::ListVolumes {
                    after: last.map(|view| view.name.clone())
                }),
                Volumes
            )
        })
    }

    /// One volume.
    pub fn show_volume(&mut self, name: &str) -> Result<VolumeView, Error> {
        let request = AdminRequest::ShowVolume { name: name.into() };
        let volume = reply!(self.admin(request), Volume)?;
        if (self.subjects.iter()).any(|(id, own)| own == name && *id != volume.id) {
            let message = format!("another volume has been named {name} meanwhile");
            let refusal = Refusal::new(RefusalKind::Overtaken, message);
            return Err(refusal.hint("see `stonework volume list`").into());
        }
        Ok(volume)
    }

    /// Grows a volume. If it is on only some of the servers, and they lack the room, that takes
    /// `force`.
    pub fn resize_volume(
        &mut self,
        name: &str,
        size_bytes: u64,
        force: bool,
    ) -> Result<VolumeView, Error> {
        reply!(
            self.admin(AdminRequest::ResizeVolume {
                name: name.into(),
                size_bytes,
                force
            }),
            Volume
        )
    }

    /// The same, by so many bytes. It is refused if another admin changes the volume meanwhile.
    pub fn grow_volume(
        &mut self,
        name: &str,
        bytes: u64,
        force: bool,
    ) -> Result<VolumeView, Error> {
        let stamp = self.stamp()?;
        let request = AdminRequest::ResizeVolume {
            name: name.into(),
            size_bytes: self.show_volume(name)?.size_bytes.saturating_add(bytes),
            force,
        };
        reply!(
            self.call(&Request::Once(stamp, request), Duration::ZERO),
            Volume
        )
    }

    /// Has gateways hang up on the NBD clients that were told a smaller size than the volume has. A client
    /// that does not connect again loses its disk.
    pub fn reconnect_clients(&mut self, name: &str) -> Result<(), Error> {
        let name = name.into();
        self.admin(AdminRequest::ReconnectClients { name })
            .map(drop)
    }

    /// Succeeds once the volume has its size, limits and flattening for good, and the gateways that are up tell
    /// new clients that size. `at_every_gateway`, the others must too, and all must obey [`Self::reconnect_clients`].
    pub fn check_settings(
        &mut self,
        volume: &VolumeView,
        at_every_gateway: bool,
    ) -> Result<(), Error> {
        self.admin(AdminRequest::CheckSettings {
            id: volume.id,
            at_every_gateway,
            name: volume.name.clone(),
        })?;
        self.check_last_change()
    }

    /// Refuses all further changes, and looks at this name, once the name no longer means this volume. A command
    /// of several steps could otherwise go on with another volume that has got the name.
    pub fn keep_to(&mut self, volume: &VolumeView) {
        self.subjects.clear();
        self.keep_also_to(volume);
    }

    /// The same, beside the volumes that it keeps to already.
    pub fn keep_also_to(&mut self, volume: &VolumeView) {
        self.subjects.insert(volume.id, volume.name.clone());
    }

    /// Gives a volume another name. Its attachments and their URIs stay. Until [`Self::check_name`]
    /// succeeds, a loss of the manager's database may bring the old name back.
    pub fn rename_volume(&mut self, old: &str, new: &str) -> Result<VolumeView, Error> {
        let (old, new) = (old.into(), new.into());
        reply!(
            self.give_name(AdminRequest::RenameVolume { old, new }),
            Volume
        )
    }

    /// Succeeds if the volume has its name for good. The refusal is [`RefusalKind::Unconfirmed`] while
    /// too few servers know of that.
    pub fn check_name(&mut self, volume: &VolumeView) -> Result<(), Error> {
        let (name, id) = (volume.name.clone(), volume.id);
        self.admin(AdminRequest::CheckName { name, id }).map(drop)
    }

    /// Replaces a volume's rate limits. Gateways apply them at once, and library clients within two
    /// minutes.
    pub fn limit_volume(&mut self, name: &str, limits: Limits) -> Result<VolumeView, Error> {
        reply!(
            self.admin(AdminRequest::LimitVolume {
                name: name.into(),
                limits
            }),
            Volume
        )
    }

    /// The same, with limits that follow from the present ones. It is refused if another admin changes the volume
    /// meanwhile.
    pub fn change_limits(
        &mut self,
        name: &str,
        change: impl FnOnce(Limits) -> Limits,
    ) -> Result<VolumeView, Error> {
        let stamp = self.stamp()?;
        let request = AdminRequest::LimitVolume {
            name: name.into(),
            limits: change(self.show_volume(name)?.limits),
        };
        reply!(
            self.call(&Request::Once(stamp, request), Duration::ZERO),
            Volume
        )
    }

    /// Begins to put a volume into the trash, and returns its id. One that is attached takes
    /// `force`. Until [`Self::check_deletion`] succeeds, hosts may still use the volume, and a loss of
    /// the manager's database may bring it back.
    pub fn delete_volume(&mut self, name: &str, force: bool) -> Result<VolumeId, Error> {
        let name = name.into();
        reply!(
            self.admin(AdminRequest::DeleteVolume { name, force }),
            Number
        )
        .map(VolumeId)
    }

    /// Succeeds if the volume's deletion or purge holds for good. The refusal is [`RefusalKind::Unconfirmed`] while too
    /// few servers know of that.
    pub fn check_deletion(&mut self, volume: VolumeId) -> Result<(), Error> {
        self.admin(AdminRequest::CheckDeletion(volume)).map(drop)
    }

    /// Destroys a volume, attached or not, if `is_meant` is true of it and no other admin changes it
    /// meanwhile. Returns whether it did.
    pub fn delete_volume_if(
        &mut self,
        name: &str,
        is_meant: impl FnOnce(&VolumeView) -> bool,
    ) -> Result<bool, Error> {
        let stamp = self.stamp()?;
        if !is_meant(&self.show_volume(name)?) {
            return Ok(false);
        }
        let request = AdminRequest::PurgeVolume {
            name: name.into(),
            force: true,
        };
        self.call(&Request::Once(stamp, request), Duration::ZERO)?;
        Ok(true)
    }

    /// Lets a node open a volume. Repeating it without `force` changes nothing. `force` revokes the
    /// writers that are in the way, and the node's own attachment, unless that is a standby which
    /// takes over or a reader which stays one. A change of mode needs it.
    pub fn attach(
        &mut self,
        volume: &str,
        node: &str,
        access: Access,
        force: bool,
    ) -> Result<VolumeView, Error> {
        reply!(
            self.admin(AdminRequest::Attach {
                volume: volume.into(),
                node: node.into(),
                access,
                force
            }),
            Volume
        )
    }

    /// Lets a node read a volume beside its exclusive holder, and take it over. `force` revokes
    /// another standby, or shared writers. Repeating it changes nothing.
    pub fn attach_standby(
        &mut self,
        volume: &str,
        node: &str,
        force: bool,
    ) -> Result<VolumeView, Error> {
        reply!(
            self.admin(AdminRequest::AttachStandby {
                volume: volume.into(),
                node: node.into(),
                force
            }),
            Volume
        )
    }

    /// How many changes admins have made so far.
    pub fn count_changes(&mut self) -> Result<u64, Error> {
        reply!(self.admin(AdminRequest::CountChanges), Number)
    }

    /// Revokes an attachment, unless an admin has asked for it or changed the volume since
    /// [`Self::count_changes`] returned `seen_changes`.
    pub fn undo_attach(
        &mut self,
        volume: &str,
        node: &str,
        seen_changes: u64,
    ) -> Result<(), Error> {
        let stamp = Stamp {
            key: rand::random(),
            seen_changes,
        };
        let (volume, node) = (volume.into(), Some(node.into()));
        let request = Request::Once(stamp, AdminRequest::Detach { volume, node });
        self.call(&request, Duration::ZERO).map(drop)
    }

    /// Revokes one node's attachment, or all of them.
    pub fn detach(&mut self, volume: &str, node: Option<&str>) -> Result<VolumeView, Error> {
        reply!(
            self.admin(AdminRequest::Detach {
                volume: volume.into(),
                node: node.map(Into::into)
            }),
            Volume
        )
    }
}

/// For admins: the trash.
impl ManagerClient {
    /// The same as [`Self::delete_volume`], but nothing can bring the volume back.
    pub fn purge_volume(&mut self, name: &str, force: bool) -> Result<VolumeId, Error> {
        let name = name.into();
        reply!(
            self.admin(AdminRequest::PurgeVolume { name, force }),
            Number
        )
        .map(VolumeId)
    }

    /// Every volume in the trash, by id.
    pub fn list_trash(&mut self) -> Result<Vec<TrashView>, Error> {
        all_pages(|last: Option<&TrashView>| {
            let (tenant, after) = (None, last.map(|it| it.id));
            reply!(
                self.admin(TrashRequest::List { tenant, after }.into()),
                Trash
            )
        })
    }

    /// The volume, if it is in the trash.
    pub fn show_trashed(&mut self, id: VolumeId) -> Result<Option<TrashView>, Error> {
        match self.admin(TrashRequest::Show(id).into()) {
            Err(error) if error.refusal() == Some(RefusalKind::NotFound) => Ok(None),
            shown => reply!(shown, Trash).map(|mut it| it.pop()),
        }
    }

    /// Takes a volume out of the trash. That holds for good once [`Self::check_name`] succeeds.
    pub fn restore_volume(&mut self, id: VolumeId, name: &str) -> Result<VolumeView, Error> {
        let name = name.into();
        reply!(
            self.give_name(TrashRequest::Restore { id, name }.into()),
            Volume
        )
    }

    /// Begins to destroy a volume in the trash. It is gone once [`Self::check_deletion`] succeeds.
    pub fn purge_trashed(&mut self, id: VolumeId) -> Result<(), Error> {
        self.admin(TrashRequest::Purge(id).into()).map(drop)
    }
}

/// For admins: snapshots. [`Self::attach`], [`Self::detach`] and [`Self::show_volume`] take `VOL@SNAP` too.
impl ManagerClient {
    /// Asks for a snapshot, which will have every write that is acknowledged by now. It is taken once
    /// [`Self::check_snapshot`] succeeds.
    pub fn create_snapshot(&mut self, name: &SnapshotName) -> Result<SnapshotView, Error> {
        let all = reply!(
            self.admin(AdminRequest::CreateSnapshot(name.clone())),
            Snapshots
        )?;
        let mut kept = all
            .into_iter()
            .filter(|it| it.state != SnapshotState::Deleting);
        kept.find(|it| it.name == name.snapshot)
            .ok_or_else(lost_snapshot)
    }

    /// Asks for one snapshot of each of several volumes. None of them will have a write that began after one which
    /// another lacks was acknowledged. They are taken once [`Self::check_snapshot`] succeeds for all.
    pub fn create_snapshot_set(
        &mut self,
        names: &[SnapshotName],
    ) -> Result<Vec<SnapshotView>, Error> {
        reply!(
            self.admin(AdminRequest::CreateSnapshotSet(names.into())),
            Snapshots
        )
    }

    /// Succeeds if the snapshot is taken for good. The refusal is [`RefusalKind::Unconfirmed`] until then.
    pub fn check_snapshot(&mut self, snapshot: &SnapshotView) -> Result<SnapshotView, Error> {
        let all = self.list_snapshots(&snapshot.volume)?;
        match all.into_iter().find(|it| it.id == snapshot.id) {
            Some(found) if found.state == SnapshotState::Ready => Ok(found),
            Some(found) if found.state == SnapshotState::Pending => {
                Err(found.full_name().not_taken_yet().into())
            }
            _ => Err(lost_snapshot()),
        }
    }

    /// Begins to delete a snapshot, or calls a pending one off. One that is attached takes `force`. It is
    /// gone for good once [`Self::check_snapshot_deletion`] succeeds.
    pub fn delete_snapshot(&mut self, name: &SnapshotName, force: bool) -> Result<(), Error> {
        let name = name.clone();
        self.admin(AdminRequest::DeleteSnapshot { name, force })
            .map(drop)
    }

    /// Looks at a snapshot before somebody is asked about it, and [keeps to](Self::keep_to) its volume.
    pub fn fix_snapshot(&mut self, name: &SnapshotName) -> Result<Option<PinId>, Error> {
        let volume = self.show_volume(&name.volume)?;
        self.keep_to(&volume);
        self.snapshot_named(name)
    }

    fn snapshot_named(&mut self, name: &SnapshotName) -> Result<Option<PinId>, Error> {
        let mut all = self.list_snapshots(&name.volume)?.into_iter();
        let found = all.find(|it| it.name == name.snapshot && it.state != SnapshotState::Deleting);
        Ok(found.map(|it| it.id))
    }

    /// The same as [`Self::delete_snapshot`], but refused once the name means another snapshot than [`Self::fix_snapshot`] has found.
    pub fn delete_fixed_snapshot(
        &mut self,
        name: &SnapshotName,
        meant: Option<PinId>,
        force: bool,
    ) -> Result<(), Error> {
        let request = AdminRequest::DeleteSnapshot {
            name: name.clone(),
            force,
        };
        self.change_by_snapshot(name, meant, request).map(drop)
    }

    /// The same for [`Self::roll_back`].
    pub fn roll_back_to_fixed(
        &mut self,
        name: &SnapshotName,
        meant: Option<PinId>,
    ) -> Result<VolumeView, Error> {
        let SnapshotName { volume, snapshot } = name.clone();
        let request = AdminRequest::RollBack { volume, snapshot };
        reply!(self.change_by_snapshot(name, meant, request), Volume)
    }

    fn change_by_snapshot(
        &mut self,
        name: &SnapshotName,
        meant: Option<PinId>,
        request: AdminRequest,
    ) -> Result<Reply, Error> {
        // The stamp guards against any change after this look.
        let stamp = self.stamp()?;
        if (self.snapshot_named(name)?).is_some_and(|it| Some(it) != meant) {
            let message = format!("another snapshot has been named {name} meanwhile");
            let refusal = Refusal::new(RefusalKind::Overtaken, message);
            return Err(refusal.hint("see `stonework snap ls`").into());
        }
        self.call(&Request::Once(stamp, request), Duration::ZERO)
    }

    /// Succeeds if the snapshot that this client's last change has deleted is gone for good. The refusal is
    /// [`RefusalKind::Unconfirmed`] while too few servers know of that.
    pub fn check_snapshot_deletion(&mut self, name: &SnapshotName) -> Result<(), Error> {
        let is_meant =
            |it: &SnapshotView| it.name == name.snapshot && it.state == SnapshotState::Deleting;
        if self.list_snapshots(&name.volume)?.iter().any(is_meant) {
            return Err(name.unconfirmed_deletion().into());
        }
        if self.subjects.values().any(|it| *it == name.volume) {
            self.show_volume(&name.volume)?;
        }
        self.check_last_change()
    }

    /// Has the manager keep where a snapshot's contents come from, for as long as it has the snapshot.
    pub fn note_origin(
        &mut self,
        volume: VolumeId,
        snapshot: PinId,
        origin: SnapshotOrigin,
    ) -> Result<(), Error> {
        let request = AdminRequest::NoteOrigin {
            volume,
            snapshot,
            origin,
        };
        self.admin(request).map(drop)
    }

    /// Lets any tenant clone the snapshot.
    pub fn publish(&mut self, name: &SnapshotName) -> Result<(), Error> {
        self.admin(TenancyRequest::Publish(name.clone()).into())
            .map(drop)
    }

    /// Ends that at once, and for good once [`Self::check_last_change`] succeeds.
    pub fn unpublish(&mut self, name: &SnapshotName) -> Result<(), Error> {
        self.admin(TenancyRequest::Unpublish(name.clone()).into())
            .map(drop)
    }

    /// The snapshots that any tenant may clone, by name.
    pub fn list_images(&mut self) -> Result<Vec<ImageView>, Error> {
        all_pages(|last: Option<&ImageView>| {
            let after = last.map(|it| it.name.clone());
            reply!(
                self.admin(TenancyRequest::ListImages { after }.into()),
                Images
            )
        })
    }

    /// A volume's snapshots, the oldest first.
    pub fn list_snapshots(&mut self, volume: &str) -> Result<Vec<SnapshotView>, Error> {
        let volume = volume.into();
        reply!(
            self.admin(AdminRequest::ListSnapshots { volume }),
            Snapshots
        )
    }
}

fn lost_snapshot() -> Error {
    let message = "another command has deleted the snapshot, the disks have filled, another of its set could not be taken, or the manager has lost track of it";
    (Refusal::new(RefusalKind::Overtaken, message).hint("see `stonework snap ls`")).into()
}
