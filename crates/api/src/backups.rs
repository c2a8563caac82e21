//! `/v1/volumes/{volume}/backups`.

use axum::Json;
use axum::http::StatusCode;
use serde::Serialize;
use stonework_control::{BackupRequest, BackupView};
use utoipa::ToSchema;

use crate::caller::{Caller, reply};
use crate::error::Result;
use crate::extract::Path;

#[derive(Serialize, ToSchema)]
pub(crate) struct Backups {
    /// The time between the volume's scheduled back-ups, if it has a schedule.
    every_seconds: Option<u64>,
    /// The number of its newest back-up.
    last_number: Option<u64>,
    /// When that one's snapshot was taken, since 1970.
    last_taken_at_seconds: Option<u64>,
    /// Whether a back-up has been asked for, and has not ended.
    requested: bool,
    /// Whether it has had none for twice its scheduled time.
    overdue: bool,
    /// Why the latest attempt has failed, if it has.
    failure: Option<String>,
}

impl From<BackupView> for Backups {
    fn from(view: BackupView) -> Self {
        Self {
            every_seconds: view.every_seconds,
            last_number: view.last.map(|it| it.number),
            last_taken_at_seconds: view.last.map(|it| it.taken_at_seconds),
            requested: view.requested,
            overdue: view.overdue,
            failure: view.failure,
        }
    }
}

/// Show how a volume's back-ups stand
#[utoipa::path(get, path = "/v1/volumes/{volume}/backups", responses(
    (status = OK, body = Backups, description = "Its schedule, and its newest back-up"),
))]
pub(crate) async fn get_backups(
    caller: Caller,
    Path(volume): Path<String>,
) -> Result<Json<Backups>> {
    let reply = caller.ask(BackupRequest::Show { volume }.into()).await?;
    Ok(Json(reply!(reply, Backups).remove(0).into()))
}

/// Ask for a back-up
///
/// The back-up service makes it. Once `requested` is false again, the newest back-up has every write that was
/// acknowledged before this request.
#[utoipa::path(post, path = "/v1/volumes/{volume}/backups", responses(
    (status = ACCEPTED, body = Backups, description = "The back-up has been asked for"),
))]
pub(crate) async fn request_backup(
    caller: Caller,
    Path(volume): Path<String>,
) -> Result<(StatusCode, Json<Backups>)> {
    let request = BackupRequest::Ask {
        volume: volume.clone(),
    };
    caller.ask_until(request.into(), Ok).await?;
    let backups = get_backups(caller, Path(volume)).await?;
    Ok((StatusCode::ACCEPTED, backups))
}
