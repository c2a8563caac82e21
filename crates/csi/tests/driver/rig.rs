//! A cluster with two hosts, a controller and two node plugins, and the calls that Kubernetes makes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use rustix::mount::{MountPropagationFlags, UnmountFlags, mount_change, unmount};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use stonework_csi::spec::controller_client::ControllerClient;
use stonework_csi::spec::node_client::NodeClient;
use stonework_csi::spec::volume_capability::{
    AccessMode, AccessType, BlockVolume, MountVolume, access_mode::Mode,
};
use stonework_csi::spec::volume_content_source::{SnapshotSource, Type, VolumeSource};
use stonework_csi::spec::*;
use stonework_dev::Shape;
use stonework_lab_harness::{Fixture, MIB};
use tonic::transport::Channel;

const DRIVER: &str = env!("CARGO_BIN_EXE_stonework-csi");
pub const PLUGINS: [&str; 3] = ["controller", "node-0", "node-1"];

type Result<T> = std::result::Result<T, tonic::Status>;

/// Makes one call on a new connection, since the plugin may have been restarted.
macro_rules! call {
    ($socket:expr, $client:ident.$method:ident, $request:expr) => {{
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        runtime.unwrap().block_on(async {
            let endpoint =
                tonic::transport::Endpoint::try_from(format!("unix://{}", $socket.display()));
            let channel: Channel = endpoint.unwrap().connect().await.unwrap();
            ($client::new(channel).$method($request).await).map(|it| it.into_inner())
        })
    }};
}

#[track_caller]
pub fn eventually(what: &str, done: impl FnMut() -> bool) {
    stonework_lab_harness::eventually(what, Duration::from_secs(120), done);
}

#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [printed, complaint] =
        [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(
        output.status.success(),
        "{command:?}\n{printed}\n{complaint}"
    );
    printed.into()
}

fn range(mebibytes: u64) -> Option<CapacityRange> {
    Some(CapacityRange {
        required_bytes: (mebibytes * MIB) as i64,
        limit_bytes: 0,
    })
}

/// `kind` is `block`, or names a file system.
fn capability(kind: &str, mode: Mode) -> Option<VolumeCapability> {
    Some(VolumeCapability {
        access_mode: Some(AccessMode { mode: mode.into() }),
        access_type: Some(match kind {
            "block" => AccessType::Block(BlockVolume {}),
            _ => AccessType::Mount(MountVolume {
                fs_type: kind.into(),
                mount_flags: vec!["noatime".into()],
            }),
        }),
    })
}

/// Gives this thread, and all that it starts, mounts of their own. Any process on the machine that
/// made a mount namespace would otherwise get a copy of a pod's mount, and keep its device busy.
fn enter_own_mount_namespace() {
    // SAFETY: only unsharing the table of descriptors is unsafe, and that stays shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
    mount_change(
        "/",
        MountPropagationFlags::PRIVATE | MountPropagationFlags::REC,
    )
    .unwrap();
}

pub struct Rig {
    pub cluster: Fixture,
}

impl Rig {
    pub fn up() -> Self {
        assert!(rustix::process::geteuid().is_root(), "only root can mount");
        enter_own_mount_namespace();
        let mut cluster = Fixture::for_test(stonework_dev::binary_or(
            Path::new(DRIVER).with_file_name("stonework"),
        ));
        let shape = Shape {
            servers: Some(6),
            gateways: Some(2),
            size: "64M".parse().ok(),
            ..Shape::default()
        };
        cluster.create(shape).unwrap();
        for gateway in cluster.gateways() {
            let sockets = cluster.path(&gateway.name).display().to_string();
            (gateway.configure(|it| drop(it.insert("socket_dir".into(), sockets.into())))).unwrap();
        }
        cluster.up().unwrap();

        let rig = Self { cluster };
        rig.stonework("tenant set k8s --quota 100G --changes-per-minute 10000");
        let scopes = ["--tenant k8s", "--host gateway-0", "--host gateway-1"];
        for (plugin, scope) in PLUGINS.into_iter().zip(scopes) {
            let token = rig.stonework(&format!("api-token create {plugin} {scope}"));
            fs::write(rig.socket(plugin).with_extension("token"), token).unwrap();
            rig.start(plugin);
        }
        rig
    }

    #[track_caller]
    pub fn stonework(&self, words: &str) -> String {
        let mut command = Command::new(self.cluster.binary());
        succeeds(
            command
                .args(words.split(' '))
                .env("STONEWORK_CONFIG", self.cluster.admin_config()),
        )
    }

    pub fn socket(&self, plugin: &str) -> PathBuf {
        self.cluster.path(&format!("{plugin}.sock"))
    }

    pub fn log(&self, plugin: &str) -> String {
        fs::read_to_string(self.cluster.directory().join(format!("logs/{plugin}.log"))).unwrap()
    }

    pub fn start(&self, plugin: &str) {
        let (url, certificate) = self.cluster.api().unwrap();
        let socket = self.socket(plugin);
        let mut command = Command::new(DRIVER);
        match plugin {
            "controller" => command.arg("controller"),
            _ => command
                .args(["node", "--run-dir"])
                .arg(self.cluster.path(plugin)),
        };
        command.args(["--api", &url]);
        match plugin {
            "node-1" => command.env("CSI_ENDPOINT", format!("unix://{}", socket.display())),
            _ => command.arg("--socket").arg(&socket),
        };
        command.arg("--ca-file").arg(certificate);
        command
            .arg("--token-file")
            .arg(socket.with_extension("token"));
        self.cluster.spawn(plugin, command).unwrap();
        eventually("the plugin listens", || {
            std::os::unix::net::UnixStream::connect(&socket).is_ok()
        });
    }

    /// `source` is the ID of a volume or a snapshot. Returns the new ID.
    pub fn create(&self, name: &str, mebibytes: u64, source: Option<&str>) -> Result<String> {
        let source = source.map(|id| match id.contains('@') {
            true => Type::Snapshot(SnapshotSource {
                snapshot_id: id.into(),
            }),
            false => Type::Volume(VolumeSource {
                volume_id: id.into(),
            }),
        });
        let request = CreateVolumeRequest {
            name: name.into(),
            capacity_range: range(mebibytes),
            volume_capabilities: Vec::from_iter(capability("block", Mode::SingleNodeWriter)),
            volume_content_source: source.map(|it| VolumeContentSource { r#type: Some(it) }),
            ..Default::default()
        };
        let volume = call!(
            self.socket("controller"),
            ControllerClient.create_volume,
            request
        )?
        .volume
        .unwrap();
        assert_eq!(volume.capacity_bytes as u64, mebibytes * MIB);
        assert!(volume.volume_context.is_empty());
        Ok(volume.volume_id)
    }

    /// Makes an empty volume for a file system. Returns its ID, and its size in MiB.
    pub fn create_for(&self, kind: &str, mebibytes: u64) -> (String, u64) {
        let request = CreateVolumeRequest {
            name: format!("for-{kind}"),
            capacity_range: range(mebibytes),
            volume_capabilities: Vec::from_iter(capability(kind, Mode::SingleNodeWriter)),
            ..Default::default()
        };
        let response = call!(
            self.socket("controller"),
            ControllerClient.create_volume,
            request
        );
        let volume = response.unwrap().volume.unwrap();
        (volume.volume_id, volume.capacity_bytes as u64 / MIB)
    }

    pub fn delete(&self, volume: &str) -> Result<()> {
        let request = DeleteVolumeRequest {
            volume_id: volume.into(),
            ..Default::default()
        };
        call!(
            self.socket("controller"),
            ControllerClient.delete_volume,
            request
        )
        .map(drop)
    }

    pub fn expand(&self, volume: &str, mebibytes: u64) {
        let request = ControllerExpandVolumeRequest {
            volume_id: volume.into(),
            capacity_range: range(mebibytes),
            ..Default::default()
        };
        call!(
            self.socket("controller"),
            ControllerClient.controller_expand_volume,
            request
        )
        .unwrap();
    }

    #[track_caller]
    pub fn snapshot(&self, volume: &str, name: &str) -> String {
        self.try_snapshot(volume, name).unwrap()
    }

    pub fn try_snapshot(&self, volume: &str, name: &str) -> Result<String> {
        let request = CreateSnapshotRequest {
            source_volume_id: volume.into(),
            name: name.into(),
            ..Default::default()
        };
        let response = call!(
            self.socket("controller"),
            ControllerClient.create_snapshot,
            request
        );
        Ok(response?.snapshot.unwrap().snapshot_id)
    }

    /// A pod that has not started, and will write `volume` on the host with this index.
    pub fn pod<'a>(&'a self, volume: &str, host: usize, kind: &'a str) -> Pod<'a> {
        let path = self.cluster.path(&format!("pod {}", rand::random::<u32>()));
        Pod {
            rig: self,
            volume: volume.into(),
            host,
            kind,
            mode: Mode::SingleNodeWriter,
            is_read_only: false,
            path,
        }
    }

    fn is_ours(&self, text: &str) -> bool {
        text.contains(self.cluster.path("").to_str().unwrap())
    }

    fn mounts(&self) -> Vec<String> {
        let all = fs::read_to_string("/proc/thread-self/mounts").unwrap();
        let places = all.lines().filter_map(|it| it.split(' ').nth(1));
        places
            .filter(|it| self.is_ours(it))
            .map(|it| it.replace("\\040", " "))
            .collect()
    }

    pub fn loop_devices(&self) -> Vec<PathBuf> {
        let is_ours = |it: &fs::DirEntry| {
            fs::read_to_string(it.path().join("loop/backing_file"))
                .is_ok_and(|it| self.is_ours(&it))
        };
        let ours = fs::read_dir("/sys/block")
            .unwrap()
            .flatten()
            .filter(is_ours);
        ours.map(|it| Path::new("/dev").join(it.file_name()))
            .collect()
    }

    /// The pid and the command line of each bridge that this rig's plugins have started.
    pub fn bridges(&self) -> Vec<(i32, String)> {
        let all = fs::read_dir("/proc").unwrap().flatten().filter_map(|it| {
            Some((
                it.file_name().to_str()?.parse().ok()?,
                fs::read_to_string(it.path().join("cmdline")).ok()?,
            ))
        });
        all.filter(|(_, line)| line.starts_with("stonework-csi\0bridge\0") && self.is_ours(line))
            .collect()
    }

    #[track_caller]
    pub fn check_nothing_is_left(&self) {
        assert_eq!((self.mounts(), self.loop_devices()), (vec![], vec![]));
        eventually("every bridge has ended", || self.bridges().is_empty());
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for device in self.loop_devices() {
            let _ = Command::new("losetup").arg("--detach").arg(device).status();
        }
        // Forcing a FUSE file off ends its bridge.
        for place in self.mounts() {
            let _ = unmount(place, UnmountFlags::FORCE | UnmountFlags::DETACH);
        }
        if std::thread::panicking() {
            for plugin in PLUGINS.into_iter().filter(|it| self.socket(it).exists()) {
                eprintln!("---- {plugin} ----\n{}", self.log(plugin));
            }
        }
    }
}

/// One use of a volume.
pub struct Pod<'a> {
    rig: &'a Rig,
    volume: String,
    host: usize,
    kind: &'a str,
    pub mode: Mode,
    pub is_read_only: bool,
    /// Where the pod finds its directory or its device.
    pub path: PathBuf,
}

impl Pod<'_> {
    fn node(&self) -> PathBuf {
        self.rig.socket(&format!("node-{}", self.host))
    }

    fn staging(&self) -> String {
        let path = self
            .rig
            .cluster
            .path(&format!("staging {}/{}", self.host, self.volume));
        let _ = fs::create_dir_all(&path);
        path.display().to_string()
    }

    #[track_caller]
    pub fn start(self) -> Self {
        self.attach().unwrap();
        self.stage().unwrap();
        self.publish().unwrap();
        self
    }

    #[track_caller]
    pub fn stop(self) {
        self.unpublish();
        self.unstage().unwrap();
        self.detach();
    }

    pub fn attach(&self) -> Result<()> {
        let request = ControllerPublishVolumeRequest {
            volume_id: self.volume.clone(),
            node_id: format!("gateway-{}", self.host),
            volume_capability: capability(self.kind, self.mode),
            ..Default::default()
        };
        let response = call!(
            self.rig.socket("controller"),
            ControllerClient.controller_publish_volume,
            request
        )?;
        assert!(response.publish_context.is_empty());
        Ok(())
    }

    #[track_caller]
    pub fn detach(&self) {
        self.try_detach().unwrap();
    }

    pub fn try_detach(&self) -> Result<()> {
        let request = ControllerUnpublishVolumeRequest {
            volume_id: self.volume.clone(),
            node_id: format!("gateway-{}", self.host),
            ..Default::default()
        };
        call!(
            self.rig.socket("controller"),
            ControllerClient.controller_unpublish_volume,
            request
        )
        .map(drop)
    }

    pub fn stage(&self) -> Result<()> {
        let request = NodeStageVolumeRequest {
            volume_id: self.volume.clone(),
            staging_target_path: self.staging(),
            volume_capability: capability(self.kind, self.mode),
            ..Default::default()
        };
        call!(self.node(), NodeClient.node_stage_volume, request).map(drop)
    }

    pub fn unstage(&self) -> Result<()> {
        let request = NodeUnstageVolumeRequest {
            volume_id: self.volume.clone(),
            staging_target_path: self.staging(),
        };
        call!(self.node(), NodeClient.node_unstage_volume, request).map(drop)
    }

    pub fn publish(&self) -> Result<()> {
        let request = NodePublishVolumeRequest {
            volume_id: self.volume.clone(),
            staging_target_path: self.staging(),
            target_path: self.path.display().to_string(),
            volume_capability: capability(self.kind, self.mode),
            readonly: self.is_read_only,
            ..Default::default()
        };
        call!(self.node(), NodeClient.node_publish_volume, request).map(drop)
    }

    pub fn unpublish(&self) {
        let request = NodeUnpublishVolumeRequest {
            volume_id: self.volume.clone(),
            target_path: self.path.display().to_string(),
        };
        call!(self.node(), NodeClient.node_unpublish_volume, request).unwrap();
    }

    pub fn expand(&self, mebibytes: u64) {
        self.rig.expand(&self.volume, mebibytes);
        let request = NodeExpandVolumeRequest {
            volume_id: self.volume.clone(),
            volume_path: self.path.display().to_string(),
            staging_target_path: self.staging(),
            capacity_range: range(mebibytes),
            volume_capability: None,
        };
        call!(self.node(), NodeClient.node_expand_volume, request).unwrap();
    }

    /// The size that the plugin reports for the file system or the device.
    pub fn mebibytes(&self) -> u64 {
        let request = NodeGetVolumeStatsRequest {
            volume_id: self.volume.clone(),
            volume_path: self.path.display().to_string(),
            ..Default::default()
        };
        let response = call!(self.node(), NodeClient.node_get_volume_stats, request);
        response.unwrap().usage[0].total as u64 / MIB
    }
}
