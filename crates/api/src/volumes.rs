//! `/v1/volumes`.

use axum::Json;
use axum::http::StatusCode;
use serde::Deserialize;
use stonework_control::message::AdminRequest;
use stonework_control::{
    CodeChoice, Placement, Refusal, RefusalKind, Selection, VolumeSpec, VolumeView,
};
use stonework_map::{BLOCK_BYTES, VolumeId};
use utoipa::IntoParams;

use crate::caller::{Caller, reply};
use crate::error::{Result, deleted};
use crate::extract::{Body, Force, Paging, Path, Query};
use crate::model::{Limits, NewSize, NewVolume, Page, Volume};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Filter {
    /// Only this tenant's volumes.
    tenant: Option<String>,
    /// Only the volumes that are attached to this host.
    host: Option<String>,
}

impl From<Filter> for Selection {
    fn from(Filter { tenant, host }: Filter) -> Self {
        Self { tenant, host }
    }
}

/// List the volumes that the token may see
#[utoipa::path(get, path = "/v1/volumes", params(Filter, Paging), responses(
    (status = OK, body = Page<Volume>, description = "A page of volumes, by name"),
))]
pub(crate) async fn list_volumes(
    caller: Caller,
    Query(filter): Query<Filter>,
    Query(paging): Query<Paging>,
) -> Result<Json<Page<Volume>>> {
    let request = AdminRequest::SelectVolumes {
        selection: filter.into(),
        after: paging.after.clone(),
        limit: paging.limit()? + 1,
    };
    paging.page(reply!(caller.ask(request).await?, Volumes), |it| &it.name)
}

/// Create an empty volume
#[utoipa::path(post, path = "/v1/volumes", request_body = NewVolume, responses(
    (status = CREATED, body = Volume, description = "The new volume"),
    (status = OK, body = Volume, description = "Just such a volume exists already"),
))]
pub(crate) async fn create_volume(
    caller: Caller,
    Body(new): Body<NewVolume>,
) -> Result<(StatusCode, Json<Volume>)> {
    let spec = VolumeSpec {
        name: new.name.clone(),
        size_bytes: new.size_bytes,
        block_bytes: new.block_bytes.unwrap_or(BLOCK_BYTES as u32),
        code: new.code.unwrap_or_default(),
    };
    let placement = Placement {
        near: new.near,
        grow_to_bytes: new.grow_to_bytes.unwrap_or(0),
        limits: new.limits.into(),
        is_plain: new.encrypted == Some(false),
        code: CodeChoice::for_new_volume(new.code),
    };
    make(
        &caller,
        (new.name, new.encrypted),
        AdminRequest::PlaceVolume(spec, placement),
    )
    .await
}

/// Sends a request about the volume `name` that may be done already. The manager cannot tell a caller that
/// insists on encryption from one that makes no choice.
pub(crate) async fn make(
    caller: &Caller,
    (name, encrypted): (String, Option<bool>),
    request: AdminRequest,
) -> Result<(StatusCode, Json<Volume>)> {
    match caller.volume(request).await {
        Err(error) if error.is_done_already() => {
            let found = get_volume(caller.clone(), Path(name)).await?;
            if encrypted == Some(true) && !found.encrypted {
                let message = format!("{} already exists, and is not encrypted", found.name);
                return Err(Refusal::new(RefusalKind::Exists, message)
                    .hint("choose another name, or convert it")
                    .into());
            }
            Ok((StatusCode::OK, found))
        }
        outcome => Ok((StatusCode::CREATED, Json(outcome?.into()))),
    }
}

/// Show a volume, with its attachments and what it uses
#[utoipa::path(get, path = "/v1/volumes/{volume}", responses(
    (status = OK, body = Volume, description = "The volume"),
))]
pub(crate) async fn get_volume(caller: Caller, Path(name): Path<String>) -> Result<Json<Volume>> {
    let request = AdminRequest::ShowVolume { name };
    Ok(Json(caller.volume(request).await?.into()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Purge {
    /// Destroy it at once, so that it cannot come back. One that is in the trash already is purged only by its serial.
    #[serde(default)]
    purge: bool,
}

/// Put a volume and its snapshots into the trash
#[utoipa::path(delete, path = "/v1/volumes/{volume}", params(Force, Purge), responses(
    (status = NO_CONTENT, description = "No volume has the name now, and no host can use it"),
))]
pub(crate) async fn delete_volume(
    caller: Caller,
    Path(name): Path<String>,
    Query(Force { force }): Query<Force>,
    Query(Purge { purge }): Query<Purge>,
) -> Result<StatusCode> {
    let request = match purge {
        true => AdminRequest::PurgeVolume { name, force },
        false => AdminRequest::DeleteVolume { name, force },
    };
    let id = caller.ask_until(request, |it| Ok(VolumeId(reply!(it, Number))));
    deleted(match id.await {
        Ok(id) => caller.ask_until(AdminRequest::CheckDeletion(id), Ok).await,
        Err(error) => Err(error),
    })
}

/// Grow a volume, even while it is in use
#[utoipa::path(put, path = "/v1/volumes/{volume}/size", request_body = NewSize, responses(
    (status = OK, body = Volume, description = "The volume"),
))]
pub(crate) async fn resize_volume(
    caller: Caller,
    Path(name): Path<String>,
    Body(NewSize {
        size_bytes,
        force,
        reconnect,
    }): Body<NewSize>,
) -> Result<Json<Volume>> {
    let request = AdminRequest::ResizeVolume {
        name: name.clone(),
        size_bytes,
        force,
    };
    let volume = caller.volume(request).await?;
    if reconnect {
        let request = AdminRequest::ReconnectClients { name };
        caller.for_second_change().ask(request).await?;
    }
    confirm_settings(&caller, volume, true).await
}

/// Returns the volume once its size, limits and flattening hold.
pub(crate) async fn confirm_settings(
    caller: &Caller,
    volume: VolumeView,
    at_every_gateway: bool,
) -> Result<Json<Volume>> {
    let check = AdminRequest::CheckSettings {
        id: volume.id,
        at_every_gateway,
        name: volume.name.clone(),
    };
    caller.ask_until(check, Ok).await?;
    Ok(Json(volume.into()))
}

/// Replace a volume's rate limits
///
/// Only an admin's token may.
#[utoipa::path(put, path = "/v1/volumes/{volume}/limits", request_body = Limits, responses(
    (status = OK, body = Volume, description = "The volume"),
))]
pub(crate) async fn limit_volume(
    caller: Caller,
    Path(name): Path<String>,
    Body(limits): Body<Limits>,
) -> Result<Json<Volume>> {
    let limits = limits.into();
    let request = AdminRequest::LimitVolume { name, limits };
    confirm_settings(&caller, caller.volume(request).await?, false).await
}
