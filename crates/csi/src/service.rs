//! The gRPC server. Each call runs on a thread of its own, and to its end, even if the caller has
//! hung up: a call that stopped half way would release its volume's lock too early.

use std::fs;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tokio::net::UnixListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio_stream::wrappers::UnixListenerStream;
use tonic::{Request, Response, Status};

use crate::spec::*;
use crate::{Controller, Node, Result};

/// The half of the driver that a process serves.
pub enum Plugin {
    /// One for the whole cluster.
    Controller(Controller),
    /// One on each host.
    Node(Node),
}

/// Serves at a Unix socket until SIGTERM.
#[tokio::main(flavor = "current_thread")]
pub async fn serve(socket: &Path, plugin: Plugin) -> anyhow::Result<()> {
    let listener =
        listen(socket).with_context(|| format!("cannot listen on {}", socket.display()))?;
    let identity = identity_server::IdentityServer::new(Arc::new(Identity));
    let server = tonic::transport::Server::builder().add_service(identity);
    let server = match plugin {
        Plugin::Controller(it) => {
            server.add_service(controller_server::ControllerServer::new(Arc::new(it)))
        }
        Plugin::Node(it) => server.add_service(node_server::NodeServer::new(Arc::new(it))),
    };

    // A container's first process gets no signal that it does not handle.
    let mut terminate = signal(SignalKind::terminate())?;
    tracing::info!("listening on {}", socket.display());
    tokio::select! {
        outcome = server.serve_with_incoming(UnixListenerStream::new(listener)) => Ok(outcome?),
        // Returning would wait for every call, and one may be waiting for a gateway.
        _ = terminate.recv() => std::process::exit(0),
    }
}

fn listen(socket: &Path) -> anyhow::Result<UnixListener> {
    ensure!(
        UnixStream::connect(socket).is_err(),
        "another process listens there\nhint: stop it first"
    );
    if fs::metadata(socket).is_ok_and(|it| it.file_type().is_socket()) {
        fs::remove_file(socket)?;
    }
    socket.parent().map_or(Ok(()), fs::create_dir_all)?;

    let listener = UnixListener::bind(socket)?;
    fs::set_permissions(socket, fs::Permissions::from_mode(0o600))?;
    Ok(listener)
}

struct Identity;

impl Identity {
    fn get_plugin_info(&self, _: GetPluginInfoRequest) -> Result<GetPluginInfoResponse> {
        Ok(GetPluginInfoResponse {
            name: "csi.stonework".into(),
            vendor_version: env!("CARGO_PKG_VERSION").into(),
            ..Default::default()
        })
    }

    fn get_plugin_capabilities(
        &self,
        _: GetPluginCapabilitiesRequest,
    ) -> Result<GetPluginCapabilitiesResponse> {
        use plugin_capability::*;
        let all = [
            Type::Service(Service {
                r#type: service::Type::ControllerService.into(),
            }),
            Type::VolumeExpansion(VolumeExpansion {
                r#type: volume_expansion::Type::Online.into(),
            }),
        ];
        Ok(GetPluginCapabilitiesResponse {
            capabilities: all.map(|it| PluginCapability { r#type: Some(it) }).into(),
        })
    }

    /// A failed probe gets the plugin restarted, which would not bring a manager back.
    fn probe(&self, _: ProbeRequest) -> Result<ProbeResponse> {
        Ok(ProbeResponse { ready: Some(true) })
    }
}

/// Implements a service's calls by the blocking methods of the same names. Requests are never
/// logged, since they may carry secrets.
macro_rules! delegate {
    ($service:path, $plugin:ty, $($call:ident($request:ty) -> $response:ty;)*) => {
        #[tonic::async_trait]
        impl $service for Arc<$plugin> {$(
            async fn $call(&self, request: Request<$request>) -> Result<Response<$response>> {
                let plugin = self.clone();
                tokio::task::spawn_blocking(move || <$plugin>::$call(&plugin, request.into_inner()))
                    .await
                    .unwrap_or_else(|error| Err(Status::internal(error.to_string())))
                    .inspect_err(|it| tracing::warn!("{} failed: {}", stringify!($call), it.message()))
                    .map(Response::new)
            }
        )*}
    };
}

delegate! {
    identity_server::Identity, Identity,
    get_plugin_info(GetPluginInfoRequest) -> GetPluginInfoResponse;
    get_plugin_capabilities(GetPluginCapabilitiesRequest) -> GetPluginCapabilitiesResponse;
    probe(ProbeRequest) -> ProbeResponse;
}

delegate! {
    controller_server::Controller, Controller,
    controller_get_capabilities(ControllerGetCapabilitiesRequest) -> ControllerGetCapabilitiesResponse;
    create_volume(CreateVolumeRequest) -> CreateVolumeResponse;
    delete_volume(DeleteVolumeRequest) -> DeleteVolumeResponse;
    controller_publish_volume(ControllerPublishVolumeRequest) -> ControllerPublishVolumeResponse;
    controller_unpublish_volume(ControllerUnpublishVolumeRequest) -> ControllerUnpublishVolumeResponse;
    validate_volume_capabilities(ValidateVolumeCapabilitiesRequest) -> ValidateVolumeCapabilitiesResponse;
    controller_expand_volume(ControllerExpandVolumeRequest) -> ControllerExpandVolumeResponse;
    create_snapshot(CreateSnapshotRequest) -> CreateSnapshotResponse;
    delete_snapshot(DeleteSnapshotRequest) -> DeleteSnapshotResponse;
    list_snapshots(ListSnapshotsRequest) -> ListSnapshotsResponse;
}

delegate! {
    node_server::Node, Node,
    node_get_capabilities(NodeGetCapabilitiesRequest) -> NodeGetCapabilitiesResponse;
    node_get_info(NodeGetInfoRequest) -> NodeGetInfoResponse;
    node_stage_volume(NodeStageVolumeRequest) -> NodeStageVolumeResponse;
    node_unstage_volume(NodeUnstageVolumeRequest) -> NodeUnstageVolumeResponse;
    node_publish_volume(NodePublishVolumeRequest) -> NodePublishVolumeResponse;
    node_unpublish_volume(NodeUnpublishVolumeRequest) -> NodeUnpublishVolumeResponse;
    node_get_volume_stats(NodeGetVolumeStatsRequest) -> NodeGetVolumeStatsResponse;
    node_expand_volume(NodeExpandVolumeRequest) -> NodeExpandVolumeResponse;
}
