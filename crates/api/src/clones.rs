//! Clones, flattening and rollbacks.

use axum::Json;
use axum::http::StatusCode;
use stonework_control::message::AdminRequest;
use stonework_control::{Placement, RefusalKind, SnapshotName};

use crate::caller::{Caller, reply};
use crate::error::{Error, Result};
use crate::extract::{Body, Force, Path, Query};
use crate::model::{NewClone, NewSnapshot, Rollback, Volume};
use crate::snapshots::{create_snapshot, delete_snapshot};
use crate::volumes::{get_volume, make};

/// Create a volume with the contents of a snapshot, or of a volume as it is now
#[utoipa::path(post, path = "/v1/volumes/{volume}/clones", request_body = NewClone, responses(
    (status = CREATED, body = Volume, description = "The new volume"),
    (status = OK, body = Volume, description = "A clone of that source has the name already, and keeps its contents"),
))]
pub(crate) async fn clone_volume(
    mut caller: Caller,
    Path(volume): Path<String>,
    Body(new): Body<NewClone>,
) -> Result<(StatusCode, Json<Volume>)> {
    caller.waits_for_rate = new.snapshot.is_none();
    let clone_of = async |caller: Caller, snapshot| {
        let request = AdminRequest::CloneVolume {
            volume: volume.clone(),
            snapshot,
            name: new.name.clone(),
            placement: Placement {
                near: new.near.clone(),
                grow_to_bytes: new.grow_to_bytes.unwrap_or(0),
                limits: new.limits.into(),
            },
        };
        make(&caller, new.name.clone(), request).await
    };
    if let Some(snapshot) = new.snapshot.clone() {
        return clone_of(caller, snapshot).await;
    }

    // A volume is cloned by way of a snapshot. Its name follows from the clone's, so that a retry clears
    // away the one that a failed attempt has left.
    let hash = blake3::hash(new.name.as_bytes()).to_hex();
    let name = format!("{}{hash:.16}", SnapshotName::FOR_CLONE_PREFIX);
    let clear_away = || {
        let path = Path((volume.clone(), name.clone()));
        delete_snapshot(caller.with_new_key(), path, Query(Force { force: false }))
    };
    let _turn = caller.take_turn(&name).await;

    let prepare = async {
        clear_away().await?;
        match get_volume(caller.clone(), Path(new.name.clone())).await {
            Err(error) if error.is(RefusalKind::NotFound) => {
                let (path, body) = (
                    Path(volume.clone()),
                    Body(NewSnapshot { name: name.clone() }),
                );
                create_snapshot(caller.with_new_key(), path, body)
                    .await
                    .map(drop)
            }
            // The manager needs no snapshot to say whether that volume is the clone.
            outcome => outcome.map(drop),
        }
    };
    let outcome = match prepare.await {
        Ok(()) => clone_of(caller.clone(), name.clone()).await,
        // Only the last step has the request's key, so it must be sent to spend that.
        Err(Error::Refused(refusal)) => clone_of(caller.after(refusal), name.clone()).await,
        Err(error) => Err(error),
    };
    match clear_away().await {
        Err(error) if !error.is(RefusalKind::NotFound) => Err(error),
        _ => outcome,
    }
}

/// Have a clone copy all that it shares with its parent
///
/// The copy goes on in the background. It is complete once the volume has no `parent`.
#[utoipa::path(post, path = "/v1/volumes/{volume}/flatten", responses(
    (status = ACCEPTED, body = Volume, description = "The volume"),
))]
pub(crate) async fn flatten_volume(
    caller: Caller,
    Path(name): Path<String>,
) -> Result<(StatusCode, Json<Volume>)> {
    let request = AdminRequest::FlattenVolume {
        name: name.clone(),
        cancel: false,
    };
    Ok((StatusCode::ACCEPTED, make(&caller, name, request).await?.1))
}

/// Give a detached volume the contents of one of its snapshots
///
/// It needs an idempotency key.
#[utoipa::path(post, path = "/v1/volumes/{volume}/rollback", request_body = Rollback, responses(
    (status = OK, body = Volume, description = "The volume"),
))]
pub(crate) async fn roll_back(
    caller: Caller,
    Path(volume): Path<String>,
    Body(Rollback { snapshot }): Body<Rollback>,
) -> Result<Json<Volume>> {
    caller.demand_key()?;
    let judge = |reply| match reply!(reply, Volume) {
        volume if volume.fence_holds => Ok(Json(volume.into())),
        _ => Err(Error::unconfirmed(
            "too few servers have confirmed the rollback",
        )),
    };
    (caller.ask_until(AdminRequest::RollBack { volume, snapshot }, judge)).await
}
