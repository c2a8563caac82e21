//! `/v1/images`.

use axum::Json;
use axum::http::StatusCode;
use stonework_control::TenancyRequest;

use crate::caller::{Caller, reply};
use crate::error::Result;
use crate::extract::{Paging, Path, Query};
use crate::model::{Image, Page};
use crate::tenants::end_right;

/// List the snapshots that any tenant may clone
#[utoipa::path(get, path = "/v1/images", params(Paging), responses(
    (status = OK, body = Page<Image>, description = "A page of images, by name"),
))]
pub(crate) async fn list_images(
    caller: Caller,
    Query(paging): Query<Paging>,
) -> Result<Json<Page<Image>>> {
    let after = paging.after.clone();
    let reply = caller.ask(TenancyRequest::ListImages { after }.into());
    paging.page(reply!(reply.await?, Images), |it| &it.name)
}

/// Let any tenant clone the snapshot `VOLUME@SNAPSHOT`
///
/// Only an admin's token may.
#[utoipa::path(put, path = "/v1/images/{image}", responses(
    (status = NO_CONTENT, description = "It is public"),
))]
pub(crate) async fn publish(caller: Caller, Path(name): Path<String>) -> Result<StatusCode> {
    (caller.ask_until(TenancyRequest::Publish(name.parse()?).into(), Ok)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Make a public snapshot private again
///
/// It stays, and so do its clones.
#[utoipa::path(delete, path = "/v1/images/{image}", responses(
    (status = NO_CONTENT, description = "No other tenant can clone it any more"),
))]
pub(crate) async fn unpublish(caller: Caller, Path(name): Path<String>) -> Result<StatusCode> {
    end_right(&caller, TenancyRequest::Unpublish(name.parse()?)).await
}
