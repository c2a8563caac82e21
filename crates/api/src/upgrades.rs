//! What an upgrade needs to know and to do: the releases, whether a rack can be spared, and the format.

use axum::Json;
use serde::{Deserialize, Serialize};
use stonework_control::message::AdminRequest;
use stonework_control::{NodeView, Refusal, RefusalKind, Role, ServerView};
use utoipa::ToSchema;

use crate::caller::{Caller, reply};
use crate::error::Result;
use crate::extract::{Body, Path};

/// A server that hangs counts as up for some seconds, so only reports from this long ago are believed.
const REPORT_TIME_MS: u32 = 3000;

#[derive(Serialize, ToSchema)]
pub(crate) struct Releases {
    /// The release of the manager that leads.
    manager: String,
    /// The format in which the cluster stores its data.
    format: u8,
    /// The newest format that the manager knows.
    newest_format: u8,
    /// All servers and hosts.
    nodes: Vec<NodeRelease>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct NodeRelease {
    name: String,
    /// `server`, `gateway`, `client` or `ephemeral`.
    role: String,
    /// A server's failure domain.
    rack: Option<String>,
    /// The release that the node has last named to this manager.
    release: Option<String>,
    /// Whether it runs, but in a release that cannot work with the manager's.
    mismatched: bool,
    /// For a server that is up: a value that changes when it restarts.
    run: Option<String>,
}

impl From<ServerView> for NodeRelease {
    fn from(view: ServerView) -> Self {
        Self {
            name: view.name,
            role: "server".into(),
            rack: Some(view.domain),
            release: view.release,
            mismatched: view.mismatched,
            run: view.run,
        }
    }
}

impl From<NodeView> for NodeRelease {
    fn from(view: NodeView) -> Self {
        Self {
            name: view.name,
            role: view.role.to_string(),
            rack: None,
            release: view.release,
            mismatched: view.mismatched,
            run: None,
        }
    }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct RackStop {
    /// Whether all the rack's servers can be stopped now.
    can_stop: bool,
    /// Why not.
    blockers: Vec<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewFormat {
    #[schema(maximum = 255)]
    format: u8,
    /// Do not wait for nodes that are away. They can return only with the new release.
    #[serde(default)]
    force: bool,
}

/// List the release of every node
///
/// Only an admin's token may.
#[utoipa::path(get, path = "/v1/releases", responses(
    (status = OK, body = Releases, description = "The releases, and the cluster's format"),
))]
pub(crate) async fn get_releases(caller: Caller) -> Result<Json<Releases>> {
    let overview = reply!(caller.ask(AdminRequest::Overview).await?, Overview);
    let mut nodes = Vec::from_iter(overview.servers.into_iter().map(NodeRelease::from));
    let mut after = None;
    loop {
        let page = reply!(caller.ask(AdminRequest::ListNodes { after }).await?, Nodes);
        let Some(last) = page.last() else { break };
        after = Some(last.name.clone());
        let hosts = page.into_iter().filter(|it| it.role != Role::Admin);
        nodes.extend(hosts.map(NodeRelease::from));
    }

    let releases = overview.status.releases;
    Ok(Json(Releases {
        manager: releases.manager,
        format: releases.format,
        newest_format: releases.newest_format,
        nodes,
    }))
}

/// Tell whether a rack's servers can be stopped now
///
/// Only an admin's token may.
#[utoipa::path(get, path = "/v1/racks/{rack}/can-stop", responses(
    (status = OK, body = RackStop, description = "The answer, yes or no"),
))]
pub(crate) async fn can_stop_rack(
    caller: Caller,
    Path(rack): Path<String>,
) -> Result<Json<RackStop>> {
    let all = reply!(caller.ask(AdminRequest::ListServers).await?, Servers);
    let servers = Vec::from_iter(
        all.into_iter()
            .filter(|it| it.domain == rack)
            .map(|it| it.name),
    );
    if servers.is_empty() {
        let refusal = Refusal::new(RefusalKind::NotFound, "no server is in that rack");
        return Err(refusal.hint("`/v1/releases` shows the racks").into());
    }
    let request = AdminRequest::CanStop {
        servers,
        within_ms: REPORT_TIME_MS,
    };
    let blockers = reply!(caller.ask(request).await?, Blockers);
    Ok(Json(RackStop {
        can_stop: blockers.is_empty(),
        blockers,
    }))
}

/// End an upgrade, by switching the cluster to a new format
///
/// Only an admin's token may. Releases that lack the format can no longer be used. A format that the cluster
/// has reached already changes nothing.
#[utoipa::path(put, path = "/v1/format", request_body = NewFormat, responses(
    (status = NO_CONTENT, description = "Every server has confirmed it"),
))]
pub(crate) async fn switch_format(
    caller: Caller,
    Body(NewFormat { format, force }): Body<NewFormat>,
) -> Result<axum::http::StatusCode> {
    let request = AdminRequest::SwitchFormat { format, force };
    (caller.ask_until(request, |_| Ok(axum::http::StatusCode::NO_CONTENT))).await
}
