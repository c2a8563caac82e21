//! The node service. Staging gives a volume a device, and mounts its file system once for the whole
//! host. Publishing binds that file system, or the device itself, to a pod's path.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use stonework_api::model::Token;
use tonic::Status;

use crate::api::Api;
use crate::capability::Capability;
use crate::device::{Backing, Device, remove_mount_point, touch};
use crate::file_system::{self, Kind};
use crate::link::Address;
use crate::locks::Locks;
use crate::spec::*;
use crate::{ApiOptions, Result, bridge, formatting, names};

/// A gateway hears of a new size shortly after the manager has agreed to it.
const GROWTH_TIMEOUT: Duration = Duration::from_secs(30);

/// The plugin that mounts the volumes of its token's host.
pub struct Node {
    api: Api,
    host: String,
    run_dir: PathBuf,
    locks: Locks,
}

fn absolute<'a>(field: &str, path: &'a str) -> Result<&'a Path> {
    match names::required(field, path)?.starts_with('/') {
        true => Ok(Path::new(path)),
        false => Err(Status::invalid_argument(format!(
            "the {field} is not absolute"
        ))),
    }
}

/// A raw device's writes may still be in the host's cache, so the volume would look empty and be
/// formatted. And raw writes under a mounted file system would ruin that.
fn check_access_type(volume: &str, backing: &Backing, capability: &Capability) -> Result<()> {
    let mounts = backing.mounts()?;
    match mounts.iter().find(|it| it.is_block != capability.is_block) {
        Some(other) => Err(Status::already_exists(format!(
            "{volume} has another volume mode at {}; hint: stop the pods that use it on this host",
            other.place
        ))),
        None => Ok(()),
    }
}

impl Node {
    /// Asks the API which host this is.
    pub fn new(api: ApiOptions, run_dir: &Path) -> anyhow::Result<Self> {
        let api = Api::new(api)?;
        let token: Token = api
            .get("/whoami")
            .map_err(|it| anyhow!("{}", it.message()))?;
        let host = token.host.context(
            "the token is not a host's\nhint: make one with `stonework api-token create NAME --host GATEWAY`",
        )?;

        let made = DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(run_dir);
        // The kernel names a loop device's file by its real path.
        let run_dir = (made.and_then(|()| run_dir.canonicalize()))
            .with_context(|| format!("cannot make {}", run_dir.display()))?;
        Ok(Self {
            api,
            host,
            run_dir,
            locks: Locks::default(),
        })
    }

    fn backing(&self, volume: &str) -> Result<Backing> {
        Ok(Backing(self.run_dir.join(names::volume(volume)?)))
    }

    pub(crate) fn node_get_capabilities(
        &self,
        _: NodeGetCapabilitiesRequest,
    ) -> Result<NodeGetCapabilitiesResponse> {
        use node_service_capability::{Rpc, Type, rpc::Type::*};
        let all = [StageUnstageVolume, GetVolumeStats, ExpandVolume];
        let all = all.map(|it| NodeServiceCapability {
            r#type: Some(Type::Rpc(Rpc { r#type: it.into() })),
        });
        Ok(NodeGetCapabilitiesResponse {
            capabilities: all.into(),
        })
    }

    pub(crate) fn node_get_info(&self, _: NodeGetInfoRequest) -> Result<NodeGetInfoResponse> {
        Ok(NodeGetInfoResponse {
            node_id: self.host.clone(),
            ..Default::default()
        })
    }

    pub(crate) fn node_stage_volume(
        &self,
        request: NodeStageVolumeRequest,
    ) -> Result<NodeStageVolumeResponse> {
        let staging = absolute("staging path", &request.staging_target_path)?;
        let capability = Capability::check(request.volume_capability.as_ref())?;
        let volume = &request.volume_id;
        let backing = self.backing(volume)?;
        let _lock = self.locks.take(volume)?;
        let unstage = || backing.close(staging);

        let has_bridge = match backing.size_bytes() {
            Ok(size) => size.is_some(),
            Err(_) => unstage().map(|()| false)?,
        };
        check_access_type(volume, &backing, &capability)?;
        let stage = || {
            if !has_bridge {
                touch(&backing.0)?;
                bridge::start(&self.api, volume, &self.host, &backing.0)?;
            }
            let device = backing.device(capability.is_read_only)?;
            if !capability.is_read_only {
                formatting::undo_unfinished(&device.path())?;
            }
            match capability.is_block {
                true => Ok(()),
                false => self.mount(volume, &device, staging, &capability),
            }
        };
        // Kubernetes does not unstage a volume that it has failed to stage.
        stage().inspect_err(|_| {
            if !has_bridge && let Err(status) = unstage() {
                tracing::warn!("cannot clean up after {volume}: {}", status.message());
            }
        })?;

        tracing::info!("staged {volume}");
        Ok(NodeStageVolumeResponse {})
    }

    fn mount(
        &self,
        volume: &str,
        device: &Device,
        staging: &Path,
        capability: &Capability,
    ) -> Result<()> {
        let size_bytes = device.size_bytes()?;
        let default = Kind::default_for(size_bytes);
        let device = &*device.path();
        let found = Kind::on(device)?;
        let kind = capability.kind.or(found).unwrap_or(default);
        if found != Some(kind) {
            // A missing signature proves nothing: a database's raw device has none, and neither has a
            // damaged file system. Only the gateway knows that no block holds data.
            let address = Address::fetch(&self.api, volume, &self.host)?;
            if capability.is_read_only || !address.is_blank()? {
                return Err(Status::failed_precondition(format!(
                    "{volume} has no {} file system, and only an empty, writable volume is formatted; \
                     hint: check the fsType, or look at it as a block volume",
                    kind.name()
                )));
            }
            if size_bytes < kind.min_bytes() {
                return Err(Status::failed_precondition(format!(
                    "{volume} is too small for an {} with a journal; hint: expand it to {} MiB",
                    kind.name(),
                    kind.min_bytes() >> 20
                )));
            }
            formatting::format(device, size_bytes, kind)?;
            tracing::info!("formatted {volume} as {}", kind.name());
        }

        match self.backing(volume)?.device_at(staging)? {
            None => kind.mount(
                device,
                staging,
                &capability.mount_flags,
                capability.is_read_only,
            )?,
            Some(mounted) if mounted.path() == device => {}
            Some(_) => {
                return Err(Status::already_exists(format!(
                    "{volume} is staged in another mode"
                )));
            }
        }
        if !file_system::is_read_only(staging)? {
            kind.grow_after_mount(device, staging)?;
        }
        Ok(())
    }

    pub(crate) fn node_unstage_volume(
        &self,
        request: NodeUnstageVolumeRequest,
    ) -> Result<NodeUnstageVolumeResponse> {
        let staging = absolute("staging path", &request.staging_target_path)?;
        let backing = self.backing(&request.volume_id)?;
        let _lock = self.locks.take(&request.volume_id)?;

        backing.close(staging)?;
        tracing::info!("unstaged {}", request.volume_id);
        Ok(NodeUnstageVolumeResponse {})
    }

    pub(crate) fn node_publish_volume(
        &self,
        request: NodePublishVolumeRequest,
    ) -> Result<NodePublishVolumeResponse> {
        let target = absolute("target path", &request.target_path)?;
        let capability = Capability::check(request.volume_capability.as_ref())?;
        let staging = absolute("staging path", &request.staging_target_path)?;
        let volume = &request.volume_id;
        let backing = self.backing(volume)?;
        let _lock = self.locks.take(volume)?;

        // The host's cache outlives an attachment, and another host may have written since.
        backing.size_bytes().map_err(|error| {
            Status::failed_precondition(format!(
                "{volume} has been lost since it was staged: {error}; hint: stop the pods that use it on this host"
            ))
        })?;
        check_access_type(volume, &backing, &capability)?;

        // Binding a bare staging directory would let the pod write to the host's own disk.
        let is_staged = match capability.is_block {
            true => !backing.devices()?.is_empty(),
            false => backing.device_at(staging)?.is_some(),
        };
        if !is_staged {
            return Err(Status::failed_precondition(format!(
                "{volume} is not staged"
            )));
        }
        let is_read_only = request.readonly
            || capability.is_read_only
            || !capability.is_block && file_system::is_read_only(staging)?;

        if let Some(device) = backing.device_at(target)? {
            let was_read_only = match capability.is_block {
                true => device.is_read_only(),
                false => file_system::is_read_only(target)?,
            };
            if was_read_only != is_read_only {
                return Err(Status::already_exists(format!(
                    "{volume} is published there in another mode"
                )));
            }
        } else if capability.is_block {
            // A read-only mount of a device's node does not stop writes, but a read-only device does.
            // That has a cache of its own, which would hide the other device's writes.
            let mounts = backing.mounts()?;
            if let Some(other) = mounts
                .iter()
                .find(|it| it.has_read_only_device != is_read_only)
            {
                return Err(Status::failed_precondition(format!(
                    "{volume} is published at {} with another `readOnly`; hint: give all the pods of a raw volume the same",
                    other.place
                )));
            }
            touch(target)?;
            file_system::bind(&backing.device(is_read_only)?.path(), target, &[], false)?;
        } else {
            fs::create_dir_all(target)?;
            file_system::bind(staging, target, &capability.mount_flags, is_read_only)?;
        }
        Ok(NodePublishVolumeResponse {})
    }

    pub(crate) fn node_unpublish_volume(
        &self,
        request: NodeUnpublishVolumeRequest,
    ) -> Result<NodeUnpublishVolumeResponse> {
        let target = absolute("target path", &request.target_path)?;
        let _lock = self.locks.take(names::volume(&request.volume_id)?)?;
        remove_mount_point(target)?;
        Ok(NodeUnpublishVolumeResponse {})
    }

    fn device_at(&self, volume: &str, path: &str) -> Result<Device> {
        names::required("volume path", path)?;
        (self.backing(volume)?.device_at(path.as_ref())?)
            .ok_or_else(|| Status::not_found(format!("{volume} is not at {path}")))
    }

    pub(crate) fn node_get_volume_stats(
        &self,
        request: NodeGetVolumeStatsRequest,
    ) -> Result<NodeGetVolumeStatsResponse> {
        use volume_usage::Unit;
        let device = self.device_at(&request.volume_id, &request.volume_path)?;
        let usage = |unit: Unit, counts: [u64; 3]| {
            let [total, used, available] = counts.map(|it| it as i64);
            VolumeUsage {
                available,
                total,
                used,
                unit: unit.into(),
            }
        };

        let usage = if Path::new(&request.volume_path).is_dir() {
            let it = rustix::fs::statvfs(&request.volume_path).map_err(std::io::Error::from)?;
            let blocks = [
                it.f_blocks,
                it.f_blocks.saturating_sub(it.f_bfree),
                it.f_bavail,
            ];
            let inodes = [
                it.f_files,
                it.f_files.saturating_sub(it.f_ffree),
                it.f_ffree,
            ];
            vec![
                usage(Unit::Bytes, blocks.map(|count| count * it.f_frsize)),
                usage(Unit::Inodes, inodes),
            ]
        } else {
            vec![usage(Unit::Bytes, [device.size_bytes()?, 0, 0])]
        };
        Ok(NodeGetVolumeStatsResponse {
            usage,
            volume_condition: None,
        })
    }

    pub(crate) fn node_expand_volume(
        &self,
        request: NodeExpandVolumeRequest,
    ) -> Result<NodeExpandVolumeResponse> {
        let volume = &request.volume_id;
        names::required("volume path", &request.volume_path)?;
        let backing = self.backing(volume)?;
        let _lock = self.locks.take(volume)?;

        let required_bytes = request.capacity_range.unwrap_or_default().required_bytes;
        let started = Instant::now();
        let capacity_bytes = loop {
            match backing.size_bytes()?.map(|it| it as i64) {
                None => return Err(Status::not_found(format!("{volume} is not staged"))),
                Some(size) if size >= required_bytes => break size,
                Some(size) if started.elapsed() > GROWTH_TIMEOUT => {
                    return Err(Status::unavailable(format!(
                        "the gateway still gives {volume} only {size} bytes"
                    )));
                }
                Some(_) => std::thread::sleep(Duration::from_millis(100)),
            }
        };
        backing.devices()?.iter().try_for_each(Device::grow)?;

        // The pod's own path may be read-only, so the staging path comes first. If that is read-only
        // too, the file system grows when it is next staged for writing.
        for place in [&request.staging_target_path, &request.volume_path].map(Path::new) {
            if place.is_dir()
                && !file_system::is_read_only(place)?
                && let Some(device) = backing.device_at(place)?
            {
                let kind = Kind::on(&device.path())?;
                let kind = kind.ok_or_else(|| {
                    Status::internal(format!("the file system of {volume} is not recognised"))
                })?;
                kind.grow(&device.path(), place)?;
                break;
            }
        }
        tracing::info!("expanded {volume} to {capacity_bytes} bytes");
        Ok(NodeExpandVolumeResponse { capacity_bytes })
    }
}
