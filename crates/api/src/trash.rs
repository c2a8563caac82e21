//! `/v1/trash`.

use axum::Json;
use axum::http::StatusCode;
use serde::Deserialize;
use stonework_control::message::AdminRequest;
use stonework_control::{RefusalKind, TrashRequest};
use stonework_map::VolumeId;
use utoipa::IntoParams;

use crate::caller::{Caller, reply};
use crate::error::{Error, Result, deleted};
use crate::extract::{Body, Paging, Path, Query};
use crate::model::{Page, Restoration, Trashed, Volume};
use crate::volumes::confirm_settings;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Owner {
    /// Only this tenant's volumes.
    tenant: Option<String>,
}

fn id_of(serial: &str) -> Result<VolumeId> {
    let unknown = |_| Error::new(RefusalKind::NotFound, "no volume has that serial");
    serial.parse().map(VolumeId).map_err(unknown)
}

/// List the deleted volumes that can be restored
#[utoipa::path(get, path = "/v1/trash", params(Owner, Paging), responses(
    (status = OK, body = Page<Trashed>, description = "A page of volumes, by serial"),
))]
pub(crate) async fn list_trash(
    caller: Caller,
    Query(Owner { tenant }): Query<Owner>,
    Query(paging): Query<Paging>,
) -> Result<Json<Page<Trashed>>> {
    let after = paging.after.as_deref().filter(|it| !it.is_empty());
    let after = after.map(id_of).transpose()?;
    let reply = caller
        .ask(TrashRequest::List { tenant, after }.into())
        .await?;
    let items = reply!(reply, Trash).into_iter().map(Trashed::from);
    paging.page(items.collect(), |it: &Trashed| &it.serial)
}

/// Show a deleted volume
#[utoipa::path(get, path = "/v1/trash/{serial}", responses(
    (status = OK, body = Trashed, description = "The volume"),
))]
pub(crate) async fn get_trashed(
    caller: Caller,
    Path(serial): Path<String>,
) -> Result<Json<Trashed>> {
    let reply = caller
        .ask(TrashRequest::Show(id_of(&serial)?).into())
        .await?;
    Ok(Json(reply!(reply, Trash).remove(0).into()))
}

/// Bring a deleted volume back, with its snapshots
#[utoipa::path(post, path = "/v1/trash/{serial}/restore", request_body = Restoration, responses(
    (status = OK, body = Volume, description = "The volume, which is detached"),
))]
pub(crate) async fn restore_volume(
    caller: Caller,
    Path(serial): Path<String>,
    Body(Restoration { name }): Body<Restoration>,
) -> Result<Json<Volume>> {
    let id = id_of(&serial)?;
    let request = TrashRequest::Restore {
        id,
        name: name.clone(),
    };
    let volume = match caller.volume(request.into()).await {
        Err(error) if error.is_done_already() => {
            caller.volume(AdminRequest::ShowVolume { name }).await?
        }
        restored => restored?,
    };
    if volume.id != id {
        let message = "a later request has given the name to another volume";
        return Err(Error::new(RefusalKind::Overtaken, message));
    }
    confirm_settings(&caller, volume, false).await
}

/// Destroy a deleted volume and all its data now
#[utoipa::path(delete, path = "/v1/trash/{serial}", responses(
    (status = NO_CONTENT, description = "The volume cannot come back"),
))]
pub(crate) async fn purge_trashed(
    caller: Caller,
    Path(serial): Path<String>,
) -> Result<StatusCode> {
    let id = id_of(&serial)?;
    deleted(
        match caller.ask_until(TrashRequest::Purge(id).into(), Ok).await {
            Ok(_) => caller.ask_until(AdminRequest::CheckDeletion(id), Ok).await,
            refusal => refusal,
        },
    )
}
