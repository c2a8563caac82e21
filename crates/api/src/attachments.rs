//! `/v1/volumes/{volume}/attachments`, and the hosts that they name.

use axum::Json;
use axum::http::StatusCode;
use stonework_control::message::AdminRequest;
use stonework_control::{RefusalKind, ShutOut, VolumeView};
use stonework_map::Access;

use crate::caller::{Caller, reply};
use crate::error::{Error, Result};
use crate::extract::{Body, Path};
use crate::model::{Attachment, Host, Mode, NewAttachment};

/// Show a gateway or a library client
#[utoipa::path(get, path = "/v1/hosts/{host}", responses(
    (status = OK, body = Host, description = "The host"),
))]
pub(crate) async fn get_host(caller: Caller, Path(name): Path<String>) -> Result<Json<Host>> {
    let mut nodes = reply!(caller.ask(AdminRequest::ShowNode { name }).await?, Nodes);
    Ok(Json(nodes.remove(0).into()))
}

/// Show an attachment, with its NBD address
#[utoipa::path(get, path = "/v1/volumes/{volume}/attachments/{host}", responses(
    (status = OK, body = Attachment, description = "The attachment"),
))]
pub(crate) async fn get_attachment(
    caller: Caller,
    Path((name, host)): Path<(String, String)>,
) -> Result<Json<Attachment>> {
    let volume = caller.volume(AdminRequest::ShowVolume { name }).await?;
    let message = format!("{} is not attached to that host", volume.name);
    (find(volume, &host).map(Json)).ok_or_else(|| Error::new(RefusalKind::NotAttached, message))
}

/// Attach a volume to a host
///
/// It returns once a gateway serves the volume, and any writer that it has displaced is fenced. To
/// read a snapshot, name the volume as `VOLUME@SNAPSHOT`.
#[utoipa::path(
    put, path = "/v1/volumes/{volume}/attachments/{host}", request_body = NewAttachment,
    responses((status = OK, body = Attachment, description = "The attachment, with its address")),
)]
pub(crate) async fn attach(
    caller: Caller,
    Path((volume, host)): Path<(String, String)>,
    Body(NewAttachment { mode, force }): Body<NewAttachment>,
) -> Result<Json<Attachment>> {
    let request = attach_request(volume.clone(), host.clone(), mode, force);
    // A library client opens the volume when it likes.
    let is_gateway = match get_host(caller.clone(), Path(host.clone())).await {
        // Only the change spends the request's key.
        Err(Error::Refused(refusal)) if refusal.kind == RefusalKind::NotFound => {
            caller.after(refusal.clone()).ask(request).await?;
            return Err(refusal.into());
        }
        outcome => outcome?.gateway,
    };
    if force {
        caller.demand_key()?;
    }

    let judge = |reply| {
        let volume = reply!(reply, Volume);
        if force {
            check_fence(&volume)?;
        }
        let own = volume.attachments.iter().find(|it| it.node == host);
        if own.is_some_and(|it| it.shut_out == Some(ShutOut::Remote)) {
            let message = ShutOut::Remote.explain(&volume.name, &host);
            return Err(Error::new(
                RefusalKind::Invalid,
                format!("{message}; the attachment stays until you delete it"),
            ));
        }
        // A standby may take over between two questions.
        let is_meant = |it: &Attachment| {
            it.mode == mode || (mode, it.mode) == (Mode::Standby, Mode::Exclusive)
        };
        match find(volume, &host).filter(is_meant).ok_or_else(undone)? {
            it if it.serving || !is_gateway => Ok(Json(it)),
            _ => Err(Error::unconfirmed(format!(
                "the volume is attached to {host}, which has not begun to serve it"
            ))),
        }
    };
    let change = caller.ask_until(request, judge);
    caller.in_order((&volume, &host), true, change).await
}

fn attach_request(volume: String, node: String, mode: Mode, force: bool) -> AdminRequest {
    let access = match mode {
        Mode::Exclusive => Access::Exclusive,
        Mode::Shared => Access::Shared,
        Mode::ReadOnly => Access::ReadOnly,
        Mode::Standby => {
            return AdminRequest::AttachStandby {
                volume,
                node,
                force,
            };
        }
    };
    AdminRequest::Attach {
        volume,
        node,
        access,
        force,
    }
}

/// Detach a volume from a host
#[utoipa::path(delete, path = "/v1/volumes/{volume}/attachments/{host}", responses(
    (status = NO_CONTENT, description = "No write that the host sends from now on is acknowledged"),
))]
pub(crate) async fn detach(
    caller: Caller,
    Path((volume, host)): Path<(String, String)>,
) -> Result<StatusCode> {
    let judge = |reply| {
        let volume = reply!(reply, Volume);
        check_fence(&volume)?;
        find(volume, &host).map_or(Ok(StatusCode::NO_CONTENT), |_| Err(undone()))
    };
    let node = Some(host.clone());
    let name = volume.clone();
    let change = caller.ask_until(AdminRequest::Detach { volume, node }, judge);
    let outcome = caller.in_order((&name, &host), false, change).await;

    // A caller takes a host that is not found to be fenced. But the host may have been removed, or
    // taken from the tenant, since a detach that is not yet confirmed.
    if (outcome.as_ref()).is_err_and(|error| error.is(RefusalKind::NotFound)) {
        let judge = |reply| check_fence(&reply!(reply, Volume));
        (caller.ask_until(AdminRequest::ShowVolume { name }, judge)).await?;
    }
    outcome
}

fn find(volume: VolumeView, host: &str) -> Option<Attachment> {
    let mut attachments = volume.attachments.into_iter();
    attachments.find(|it| it.node == host).map(Into::into)
}

fn check_fence(volume: &VolumeView) -> Result<()> {
    let message = "the change is made, but too few servers have confirmed it, so an earlier writer \
                   may still write";
    (volume.fence_holds.then_some(())).ok_or_else(|| Error::unconfirmed(message))
}

fn undone() -> Error {
    let message = "a later request has changed the attachment";
    Error::new(RefusalKind::Overtaken, message)
}
