//! The controller service: volumes, attachments and snapshots. An orchestrator stores what these
//! calls return where many can read it, so no attachment's address is ever returned.
//!
//! A `GET` also shows changes that the servers have yet to confirm. So a call that finds its work done
//! still asks for the change, whose response waits for them.

use std::collections::HashMap;
use std::time::Instant;

use stonework_api::model::{self, Mode, NewAttachment, NewClone, NewSize, NewSnapshot, NewVolume};
use tonic::Status;

use crate::api::{Api, found};
use crate::capability::{Capability, size_in};
use crate::locks::Locks;
use crate::spec::*;
use crate::{ApiOptions, Result, names};

const DEFAULT_SIZE_BYTES: u64 = 1 << 30;
const BLOCK_BYTES: u32 = 4096;

/// The plugin that manages the volumes of its token's tenant.
pub struct Controller {
    api: Api,
    locks: Locks,
}

/// What a clone is made from.
#[derive(Clone, Copy)]
struct Source<'a> {
    volume: &'a str,
    snapshot: Option<&'a str>,
}

impl<'a> Source<'a> {
    fn check(source: &'a VolumeContentSource) -> Result<Self> {
        use volume_content_source::Type;
        match source
            .r#type
            .as_ref()
            .ok_or_else(|| names::missing("kind of source"))?
        {
            Type::Volume(it) => Ok(Self {
                volume: names::volume(&it.volume_id)?,
                snapshot: None,
            }),
            Type::Snapshot(it) => names::snapshot(&it.snapshot_id).map(|(volume, name)| Self {
                volume,
                snapshot: Some(name),
            }),
        }
    }

    /// A parent lacks the names that have been deleted since.
    fn may_be(self, parent: &model::Parent) -> bool {
        let snapshot = parent.snapshot.as_ref().and_then(|it| it.split_once('@'));
        parent.volume.as_ref().is_none_or(|it| it == self.volume)
            && snapshot
                .is_none_or(|(_, name)| self.snapshot.map_or(is_for_clone(name), |it| it == name))
    }
}

/// The API clones a volume by way of such a snapshot, and deletes it afterwards.
fn is_for_clone(snapshot: &str) -> bool {
    snapshot.starts_with("for-clone-")
}

/// Whether Stonework has taken the snapshot for its own use.
fn is_internal(snapshot: &str) -> bool {
    is_for_clone(snapshot) || snapshot.starts_with("for-backup-")
}

/// A new volume's settings, from a storage class's parameters.
fn template(parameters: &HashMap<String, String>) -> Result<NewVolume> {
    let mut volume = NewVolume::default();
    for (key, value) in parameters {
        match key.as_str() {
            "code" => {
                volume.code = Some(value.parse().map_err(|it| {
                    Status::invalid_argument(format!("the parameter `code` is wrong: {it}"))
                })?);
            }
            _ if key.starts_with("csi.storage.k8s.io/") => {}
            _ => {
                return Err(Status::invalid_argument(format!(
                    "there is no parameter `{key}`; hint: the only one is `code`"
                )));
            }
        }
    }
    Ok(volume)
}

fn describe(snapshot: model::Snapshot) -> Snapshot {
    Snapshot {
        snapshot_id: format!("{}@{}", snapshot.volume, snapshot.name),
        source_volume_id: snapshot.volume,
        size_bytes: snapshot.size_bytes as i64,
        creation_time: Some(prost_types::Timestamp {
            seconds: snapshot.taken_at_seconds as i64,
            nanos: 0,
        }),
        ready_to_use: snapshot.ready,
    }
}

impl Controller {
    /// Checks the options, and sends nothing.
    pub fn new(api: ApiOptions) -> anyhow::Result<Self> {
        Ok(Self {
            api: Api::new(api)?,
            locks: Locks::default(),
        })
    }

    pub(crate) fn controller_get_capabilities(
        &self,
        _: ControllerGetCapabilitiesRequest,
    ) -> Result<ControllerGetCapabilitiesResponse> {
        use controller_service_capability::{Rpc, Type, rpc::Type::*};
        let all = [
            CreateDeleteVolume,
            PublishUnpublishVolume,
            CreateDeleteSnapshot,
            ListSnapshots,
            CloneVolume,
            ExpandVolume,
        ];
        let all = all.map(|it| ControllerServiceCapability {
            r#type: Some(Type::Rpc(Rpc { r#type: it.into() })),
        });
        Ok(ControllerGetCapabilitiesResponse {
            capabilities: all.into(),
        })
    }

    fn volume(&self, name: &str) -> Result<model::Volume> {
        self.api.get(&format!("/volumes/{name}"))
    }

    pub(crate) fn create_volume(
        &self,
        request: CreateVolumeRequest,
    ) -> Result<CreateVolumeResponse> {
        let name = names::adopt(&request.name)?;
        if request.volume_capabilities.is_empty() {
            return Err(names::missing("volume capability"));
        }
        let capabilities = Capability::check_all(&request.volume_capabilities)?;
        let min_bytes = (capabilities.iter())
            .map(Capability::min_bytes)
            .fold(BLOCK_BYTES.into(), u64::max);
        let template = template(&request.parameters)?;
        let range = request.capacity_range.unwrap_or_default();

        let Some(tenant) = self.api.get::<model::Token>("/whoami")?.tenant else {
            return Err(Status::permission_denied(
                "the token is not a tenant's; hint: see `stonework api-token create --tenant`",
            ));
        };
        let name = format!("{tenant}:{name}");
        let _lock = self.locks.take(&name)?;
        let size_bytes = match &request.volume_content_source {
            Some(source) => self.create_clone(&name, Source::check(source)?, range)?,
            None => self.create_empty(&name, template, range, min_bytes)?,
        };

        tracing::info!("created {name}");
        let volume = Volume {
            capacity_bytes: size_bytes as i64,
            volume_id: name,
            content_source: request.volume_content_source,
            ..Default::default()
        };
        Ok(CreateVolumeResponse {
            volume: Some(volume),
        })
    }

    /// Returns the size.
    fn create_empty(
        &self,
        name: &str,
        template: NewVolume,
        range: CapacityRange,
        min_bytes: u64,
    ) -> Result<u64> {
        let block_bytes = u64::from(BLOCK_BYTES);
        let floor_bytes = match (range.required_bytes, range.limit_bytes as u64) {
            (0, 0) => DEFAULT_SIZE_BYTES,
            (0, limit) => (limit - limit % block_bytes).min(DEFAULT_SIZE_BYTES),
            _ => 0,
        };
        let mut size_bytes = size_in(range, floor_bytes.max(min_bytes), BLOCK_BYTES)?;

        let mut block_bytes = None;
        if let Some(old) = found(self.volume(name))? {
            let fits = size_in(range, old.size_bytes, old.block_bytes).ok() == Some(old.size_bytes);
            if !fits || old.parent.is_some() || template.code.is_some_and(|it| it != old.code) {
                return Err(Status::already_exists(format!(
                    "{name} exists, with another size, code or source"
                )));
            }
            (size_bytes, block_bytes) = (old.size_bytes, Some(old.block_bytes));
        }
        let new = NewVolume {
            name: name.into(),
            size_bytes,
            block_bytes,
            ..template
        };
        Ok(self
            .api
            .send::<model::Volume>("POST", "/volumes", new)?
            .size_bytes)
    }

    /// Returns the size. A clone begins with its source's size, so a repeated call may find one that
    /// has yet to grow.
    fn create_clone(&self, name: &str, source: Source, range: CapacityRange) -> Result<u64> {
        let Source { volume, snapshot } = source;
        let ask = || -> Result<model::Volume> {
            let new = NewClone {
                name: name.into(),
                snapshot: snapshot.map(Into::into),
                ..Default::default()
            };
            self.api
                .send("POST", &format!("/volumes/{volume}/clones"), new)
        };
        if let Some(old) = found(self.volume(name))? {
            let fits = size_in(range, old.size_bytes, old.block_bytes).is_ok();
            if !fits || !old.parent.as_ref().is_some_and(|it| source.may_be(it)) {
                return Err(Status::already_exists(format!(
                    "{name} exists, with another size or source"
                )));
            }
            // The source may have been deleted since.
            found(ask())?;
            return self.grow(&old, range);
        }

        // A size that cannot be met must leave nothing behind.
        let parent = self.volume(volume)?;
        let source_bytes = match snapshot {
            Some(it) => {
                self.api
                    .get::<model::Snapshot>(&format!("/volumes/{volume}/snapshots/{it}"))?
                    .size_bytes
            }
            None => parent.size_bytes,
        };
        size_in(range, source_bytes, parent.block_bytes)?;

        let clone = ask()?;
        if size_in(range, clone.size_bytes, clone.block_bytes).ok() == Some(clone.size_bytes) {
            return Ok(clone.size_bytes);
        }
        let outcome = self.grow(&clone, range);
        // After a refusal, the orchestrator believes that there is no volume, and would never delete it.
        let is_refusal = |it: &Status| {
            matches!(
                it.code(),
                tonic::Code::ResourceExhausted | tonic::Code::InvalidArgument
            )
        };
        if outcome.as_ref().is_err_and(is_refusal) {
            // Nobody has had the clone, and each repeat of this call would leave another in the trash.
            self.api.delete(&format!("/volumes/{name}?purge=true"))?;
        }
        outcome
    }

    /// Returns the size.
    fn grow(&self, volume: &model::Volume, range: CapacityRange) -> Result<u64> {
        let size_bytes = size_in(range, volume.size_bytes, volume.block_bytes)?;
        let new = NewSize {
            size_bytes,
            force: false,
            reconnect: false,
        };
        let path = format!("/volumes/{}/size", volume.name);
        self.api.send::<model::Volume>("PUT", &path, new)?;
        tracing::info!("{} has {size_bytes} bytes", volume.name);
        Ok(size_bytes)
    }

    /// Stonework deletes a volume's snapshots with it, but an orchestrator expects them to stay.
    pub(crate) fn delete_volume(
        &self,
        request: DeleteVolumeRequest,
    ) -> Result<DeleteVolumeResponse> {
        if let Some(name) = found(names::volume(&request.volume_id))? {
            let _lock = self.locks.take(name)?;
            if let Some(snapshot) = self.snapshots_of(name)?.first() {
                return Err(Status::failed_precondition(format!(
                    "{name} has the snapshot {}; hint: delete its snapshots first",
                    snapshot.name
                )));
            }
            self.api.delete(&format!("/volumes/{name}"))?;
            tracing::info!("deleted {name}");
        }
        Ok(DeleteVolumeResponse {})
    }

    pub(crate) fn controller_publish_volume(
        &self,
        request: ControllerPublishVolumeRequest,
    ) -> Result<ControllerPublishVolumeResponse> {
        let decided_at = Instant::now();
        let mode = match Capability::check(request.volume_capability.as_ref())?.is_read_only {
            true => Mode::ReadOnly,
            false => Mode::Exclusive,
        };
        let (name, host) = (
            names::volume(&request.volume_id)?,
            names::host(&request.node_id)?,
        );
        let _lock = self.locks.take(name)?;

        let attachments = self.volume(name)?.attachments;
        if attachments
            .iter()
            .any(|it| it.host == host && it.mode != mode)
        {
            return Err(Status::already_exists(format!(
                "{name} is attached to {host} in another mode"
            )));
        }
        // The manager lets readers join a writer, but a reader's host would serve its old cache.
        if let Some(other) = attachments.iter().find(|it| it.mode != mode) {
            return Err(Status::failed_precondition(format!(
                "{name} is attached to {} in another mode; hint: stop the pods that use it there",
                other.host
            )));
        }
        let path = format!("/volumes/{name}/attachments/{host}");
        let body = NewAttachment { mode, force: false };
        self.api.change_attachment("PUT", &path, body, decided_at)?;

        tracing::info!("attached {name} to {host}");
        Ok(ControllerPublishVolumeResponse::default())
    }

    /// Succeeds once the host is fenced, whether or not that host answers.
    pub(crate) fn controller_unpublish_volume(
        &self,
        request: ControllerUnpublishVolumeRequest,
    ) -> Result<ControllerUnpublishVolumeResponse> {
        let decided_at = Instant::now();
        if let Some(name) = found(names::volume(&request.volume_id))? {
            let _lock = self.locks.take(name)?;
            let hosts: Vec<String> = match request.node_id.as_str() {
                "" => match found(self.volume(name))? {
                    // Otherwise each detach below waits for the fence.
                    Some(it) if it.attachments.is_empty() && !it.fence_holds => {
                        return Err(Status::unavailable(format!(
                            "{name} is detached, but an earlier writer may still write; hint: see whether its servers are up"
                        )));
                    }
                    Some(it) => it.attachments.into_iter().map(|it| it.host).collect(),
                    None => Vec::new(),
                },
                id => Vec::from_iter(found(names::host(id))?.map(Into::into)),
            };
            for host in hosts {
                let path = format!("/volumes/{name}/attachments/{host}");
                found(self.api.change_attachment("DELETE", &path, (), decided_at))?;
                tracing::info!("detached {name} from {host}");
            }
        }
        Ok(ControllerUnpublishVolumeResponse {})
    }

    pub(crate) fn validate_volume_capabilities(
        &self,
        request: ValidateVolumeCapabilitiesRequest,
    ) -> Result<ValidateVolumeCapabilitiesResponse> {
        if request.volume_capabilities.is_empty() {
            return Err(names::missing("volume capability"));
        }
        self.volume(names::volume(&request.volume_id)?)?;

        let mut response = ValidateVolumeCapabilitiesResponse::default();
        match Capability::check_all(&request.volume_capabilities) {
            Ok(_) => {
                response
                    .confirmed
                    .get_or_insert_default()
                    .volume_capabilities = request.volume_capabilities
            }
            Err(status) => response.message = status.message().into(),
        }
        Ok(response)
    }

    pub(crate) fn controller_expand_volume(
        &self,
        request: ControllerExpandVolumeRequest,
    ) -> Result<ControllerExpandVolumeResponse> {
        let range = request
            .capacity_range
            .ok_or_else(|| names::missing("capacity range"))?;
        let name = names::volume(&request.volume_id)?;
        let _lock = self.locks.take(name)?;
        Ok(ControllerExpandVolumeResponse {
            capacity_bytes: self.grow(&self.volume(name)?, range)? as i64,
            node_expansion_required: true,
        })
    }

    fn snapshots_of(&self, volume: &str) -> Result<Vec<model::Snapshot>> {
        let all = found(self.api.list(&format!("/volumes/{volume}/snapshots")))?;
        let mut all: Vec<model::Snapshot> = all.unwrap_or_default();
        all.retain(|it| !is_internal(&it.name));
        Ok(all)
    }

    fn all_snapshots(&self) -> Result<Vec<model::Snapshot>> {
        let mut all = Vec::new();
        for volume in self.api.list::<model::Volume>("/volumes")? {
            all.extend(self.snapshots_of(&volume.name)?);
        }
        Ok(all)
    }

    pub(crate) fn create_snapshot(
        &self,
        request: CreateSnapshotRequest,
    ) -> Result<CreateSnapshotResponse> {
        let name = names::adopt(&request.name)?;
        if is_internal(&name) {
            return Err(Status::invalid_argument(format!(
                "the name {name} is reserved"
            )));
        }
        let volume = names::volume(&request.source_volume_id)?;
        let _locks = (
            self.locks.take(volume)?,
            self.locks.take(&format!("@{name}"))?,
        );

        // The specification wants a name to be unique among the snapshots of all volumes.
        if let Some(other) = self
            .all_snapshots()?
            .iter()
            .find(|it| it.name == name && it.volume != volume)
        {
            return Err(Status::already_exists(format!(
                "{} has a snapshot named {name}",
                other.volume
            )));
        }
        let path = format!("/volumes/{volume}/snapshots");
        let snapshot = describe(self.api.send("POST", &path, NewSnapshot { name })?);

        tracing::info!("took {}", snapshot.snapshot_id);
        Ok(CreateSnapshotResponse {
            snapshot: Some(snapshot),
        })
    }

    pub(crate) fn delete_snapshot(
        &self,
        request: DeleteSnapshotRequest,
    ) -> Result<DeleteSnapshotResponse> {
        if let Some((volume, name)) = found(names::snapshot(&request.snapshot_id))? {
            let _lock = self.locks.take(&format!("@{name}"))?;
            self.api
                .delete(&format!("/volumes/{volume}/snapshots/{name}"))?;
            tracing::info!("deleted {volume}@{name}");
        }
        Ok(DeleteSnapshotResponse {})
    }

    /// A page's token is the ID of its first snapshot, which need not exist any more.
    pub(crate) fn list_snapshots(
        &self,
        request: ListSnapshotsRequest,
    ) -> Result<ListSnapshotsResponse> {
        let ListSnapshotsRequest {
            snapshot_id,
            source_volume_id,
            starting_token,
            ..
        } = &request;
        if !starting_token.is_empty() && names::snapshot(starting_token).is_err() {
            return Err(Status::aborted(
                "the starting token is not one of this driver's",
            ));
        }
        let max_entries = match usize::try_from(request.max_entries) {
            Ok(0) => usize::MAX,
            Ok(count) => count,
            Err(_) => return Err(Status::invalid_argument("max_entries is negative")),
        };

        let all =
            match names::volume(source_volume_id).or(names::snapshot(snapshot_id).map(|it| it.0)) {
                Ok(volume) => self.snapshots_of(volume)?,
                Err(_) => self.all_snapshots()?,
            };
        let mut all = Vec::from_iter(all.into_iter().map(describe).filter(|it| {
            (snapshot_id.is_empty() || it.snapshot_id == *snapshot_id)
                && (source_volume_id.is_empty() || it.source_volume_id == *source_volume_id)
                && it.snapshot_id >= *starting_token
        }));
        all.sort_by(|a, b| a.snapshot_id.cmp(&b.snapshot_id));

        let entry = |it| list_snapshots_response::Entry { snapshot: Some(it) };
        Ok(ListSnapshotsResponse {
            next_token: all
                .get(max_entries)
                .map(|it| it.snapshot_id.clone())
                .unwrap_or_default(),
            entries: all.into_iter().take(max_entries).map(entry).collect(),
        })
    }
}
