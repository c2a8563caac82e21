//! Clones, flattening and rollbacks.

use axum::Json;
use axum::http::StatusCode;
use stonework_control::message::AdminRequest;
use stonework_control::{CodeChoice, Placement, RefusalKind, SnapshotName, SnapshotState};

use crate::caller::{Caller, reply};
use crate::error::{Error, Result};
use crate::extract::{Body, Force, Path, Query};
use crate::model::{NewClone, NewSnapshot, Rollback, Volume};
use crate::snapshots::{create_snapshot, delete_snapshot};
use crate::volumes::{confirm_settings, get_volume, make};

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
                is_plain: new.encrypted == Some(false),
                code: CodeChoice::for_clone(new.code),
            },
        };
        make(&caller, (new.name.clone(), new.encrypted), request).await
    };
    if let Some(snapshot) = new.snapshot.clone() {
        return clone_of(caller, snapshot).await;
    }

    // A volume is cloned by way of a snapshot. Its name follows from the clone's and from the request's key.
    // So a copy of the request goes on with it, and any other request for that clone clears it away.
    let hash = blake3::hash(new.name.as_bytes()).to_hex();
    let prefix = format!("{}{hash:.16}", SnapshotName::FOR_CLONE_PREFIX);
    let key = blake3::hash(&caller.secret.derive(&caller.idempotency_key)).to_hex();
    let name = format!("{prefix}-{key:.16}");
    let clear_away = |snapshot: String| {
        let path = Path((volume.clone(), snapshot));
        delete_snapshot(caller.with_new_key(), path, Query(Force { force: false }))
    };
    let _turn = caller.take_turn(&prefix).await;

    let prepare = async {
        let list = AdminRequest::ListSnapshots {
            volume: volume.clone(),
        };
        for left in reply!(caller.ask(list).await?, Snapshots) {
            let is_own = left.name == name && left.state != SnapshotState::Deleting;
            if left.name.starts_with(&prefix) && !is_own {
                clear_away(left.name).await?;
            }
        }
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
    if caller.has_own_key && matches!(&outcome, Err(error) if error.is(RefusalKind::Unconfirmed)) {
        return outcome;
    }
    match clear_away(name).await {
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
    let volume = match caller.volume(request).await {
        Err(error) if error.is_done_already() => {
            caller.volume(AdminRequest::ShowVolume { name }).await
        }
        outcome => outcome,
    };
    let volume = confirm_settings(&caller, volume?, false).await?;
    Ok((StatusCode::ACCEPTED, volume))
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
