//! `/v1/volumes/{volume}/snapshots`.

use axum::Json;
use axum::http::StatusCode;
use stonework_control::message::{AdminRequest, Reply};
use stonework_control::{RefusalKind, SnapshotName, SnapshotState, SnapshotView};

use crate::caller::{Caller, reply};
use crate::error::{Error, Result, deleted};
use crate::extract::{Body, Force, Paging, Path, Query};
use crate::model::{NewSnapshot, NewSnapshotSet, Page, Snapshot, SnapshotSet};

/// List a volume's snapshots
#[utoipa::path(get, path = "/v1/volumes/{volume}/snapshots", params(Paging), responses(
    (status = OK, body = Page<Snapshot>, description = "A page of snapshots, by name"),
))]
pub(crate) async fn list_snapshots(
    caller: Caller,
    Path(volume): Path<String>,
    Query(paging): Query<Paging>,
) -> Result<Json<Page<Snapshot>>> {
    let all = kept(caller.ask(AdminRequest::ListSnapshots { volume }).await?);
    let mut views = Vec::from_iter(all.filter(|it| Some(&it.name) > paging.after.as_ref()));
    views.sort_by(|a, b| a.name.cmp(&b.name));
    paging.page(views, |it| &it.name)
}

/// Take a snapshot
///
/// It has every write that was acknowledged before the request.
#[utoipa::path(post, path = "/v1/volumes/{volume}/snapshots", request_body = NewSnapshot, responses(
    (status = CREATED, body = Snapshot, description = "The new snapshot, which is ready"),
    (status = OK, body = Snapshot, description = "The volume has a snapshot of that name already"),
))]
pub(crate) async fn create_snapshot(
    caller: Caller,
    Path(volume): Path<String>,
    Body(NewSnapshot { name }): Body<NewSnapshot>,
) -> Result<(StatusCode, Json<Snapshot>)> {
    let full_name = SnapshotName {
        volume: volume.clone(),
        snapshot: name.clone(),
    };
    full_name.check_is_not_reserved()?;
    let request = AdminRequest::CreateSnapshot(full_name);
    let (status, id) = match caller.ask_until(request, Ok).await {
        Err(error) if error.is(RefusalKind::Exists) => (StatusCode::OK, None),
        outcome => {
            let made = kept(outcome?).find(|it| it.name == name);
            (StatusCode::CREATED, Some(made.ok_or_else(called_off)?.id))
        }
    };
    // The names may pass to another volume or snapshot during the wait.
    let is_meant = |it: &SnapshotView| it.name == name && id.is_none_or(|id| it.id == id);
    let taken = await_taken(&caller, volume, is_meant).await?;
    Ok((status, Json(taken.into())))
}

fn called_off() -> Error {
    let message = "a later request has deleted the snapshot, or it has been called off";
    Error::new(RefusalKind::Overtaken, message)
}

async fn await_taken(
    caller: &Caller,
    volume: String,
    is_meant: impl Fn(&SnapshotView) -> bool,
) -> Result<SnapshotView> {
    let judge = |reply| match kept(reply).find(&is_meant) {
        Some(it) if it.state == SnapshotState::Ready => Ok(it),
        Some(_) => Err(Error::unconfirmed(
            "the snapshot is not taken yet: the volume's host or its servers do not answer",
        )),
        None => Err(called_off()),
    };
    (caller.ask_until(AdminRequest::ListSnapshots { volume }, judge)).await
}

/// Take snapshots of several volumes at one point in the order of their writes
///
/// Their guests pause meanwhile. Either all are taken, or none.
#[utoipa::path(post, path = "/v1/snapshot-sets", request_body = NewSnapshotSet, responses(
    (status = CREATED, body = SnapshotSet, description = "The new snapshots, which are ready"),
    (status = OK, body = SnapshotSet, description = "The volumes have these snapshots already, as one set"),
))]
pub(crate) async fn create_snapshot_set(
    caller: Caller,
    Body(NewSnapshotSet { name, volumes }): Body<NewSnapshotSet>,
) -> Result<(StatusCode, Json<SnapshotSet>)> {
    let names = volumes.iter().map(|volume| SnapshotName {
        volume: volume.clone(),
        snapshot: name.clone(),
    });
    (names.clone()).try_for_each(|it| it.check_is_not_reserved())?;
    let request = AdminRequest::CreateSnapshotSet(names.collect());
    let (status, mut set) = match caller.ask_until(request, Ok).await {
        Err(error) if error.is_done_already() => (StatusCode::OK, None),
        outcome => {
            let first = kept(outcome?).next();
            (StatusCode::CREATED, first.ok_or_else(called_off)?.set)
        }
    };

    let mut snapshots = Vec::new();
    for volume in volumes {
        let is_meant =
            |it: &SnapshotView| it.name == name && it.set.is_some() && it.set == set.or(it.set);
        let taken = await_taken(&caller, volume, is_meant).await?;
        set = taken.set;
        snapshots.push(taken.into());
    }
    Ok((status, Json(SnapshotSet { snapshots })))
}

/// Show a snapshot
#[utoipa::path(get, path = "/v1/volumes/{volume}/snapshots/{snapshot}", responses(
    (status = OK, body = Snapshot, description = "The snapshot"),
))]
pub(crate) async fn get_snapshot(
    caller: Caller,
    Path((volume, name)): Path<(String, String)>,
) -> Result<Json<Snapshot>> {
    let mut all = kept(caller.ask(AdminRequest::ListSnapshots { volume }).await?);
    let found = all.find(|it| it.name == name).map(|it| Json(it.into()));
    found.ok_or_else(|| Error::new(RefusalKind::NotFound, "the volume has no such snapshot"))
}

/// Delete a snapshot
///
/// Its clones keep their data.
#[utoipa::path(delete, path = "/v1/volumes/{volume}/snapshots/{snapshot}", params(Force), responses(
    (status = NO_CONTENT, description = "There is no such snapshot now, and it cannot come back"),
))]
pub(crate) async fn delete_snapshot(
    caller: Caller,
    Path((volume, snapshot)): Path<(String, String)>,
    Query(Force { force }): Query<Force>,
) -> Result<StatusCode> {
    let name = SnapshotName {
        volume,
        snapshot: snapshot.clone(),
    };
    let request = AdminRequest::DeleteSnapshot { name, force };
    if let refusal @ Err(_) = caller.ask_until(request.clone(), Ok).await {
        return deleted(refusal);
    }

    let is_left = |it: &SnapshotView| it.name == snapshot && it.state == SnapshotState::Deleting;
    let judge = |reply| match reply!(reply, Snapshots).iter().any(is_left) {
        true => Err(Error::unconfirmed(
            "the snapshot is deleted, but too few servers have confirmed that",
        )),
        false => Ok(StatusCode::NO_CONTENT),
    };
    // Unlike a look by name, a repeat is refused once the name means another volume.
    caller.ask_until(request, judge).await
}

fn kept(reply: Reply) -> impl Iterator<Item = SnapshotView> {
    (reply!(reply, Snapshots).into_iter()).filter(|it| it.state != SnapshotState::Deleting)
}
