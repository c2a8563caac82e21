//! Health, capacity, and whether this manager leads.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use stonework_control::message::AdminRequest;
use stonework_control::{ApiSecret, BearerRequest};
use tokio::time::timeout;

use crate::caller::{Caller, reply};
use crate::error::{Error, Result};
use crate::extract::Query;
use crate::model::{Capacity, HealthReport};
use crate::queue::{Queue, STEP_TIMEOUT};
use crate::volumes::Filter;

/// Show the health of the volumes that the token may see
///
/// For an admin's token and no filter, it is the health of the whole cluster.
#[utoipa::path(get, path = "/v1/health", params(Filter), responses(
    (status = OK, body = HealthReport, description = "The health, good or bad"),
))]
pub(crate) async fn get_health(
    caller: Caller,
    Query(filter): Query<Filter>,
) -> Result<Json<HealthReport>> {
    let reply = caller.ask(AdminRequest::SelectHealth(filter.into()));
    Ok(Json(reply!(reply.await?, Health).into()))
}

/// Show the cluster's space
///
/// Only an admin's token may. A tenant's space is under `/v1/tenants`.
#[utoipa::path(get, path = "/v1/capacity", responses(
    (status = OK, body = Capacity, description = "What is used, and what is left"),
))]
pub(crate) async fn get_capacity(caller: Caller) -> Result<Json<Capacity>> {
    let overview = reply!(caller.ask(AdminRequest::Overview).await?, Overview);
    Ok(Json((*overview).into()))
}

/// Tell a load balancer whether this manager leads
#[utoipa::path(get, path = "/v1/ready", security(()), responses(
    (status = OK, description = "It leads"),
))]
pub(crate) async fn ready(State(queue): State<Arc<Queue>>) -> Result<()> {
    // A manager responds, even to refuse an unknown token, only once it has proved its lead.
    let call = queue.call(BearerRequest {
        secret: ApiSecret([0; 32]),
        idempotency_key: Vec::new(),
        request: AdminRequest::CountChanges,
        earlier_refusal: None,
    });
    let response = timeout(STEP_TIMEOUT, call).await.ok().flatten();
    response.map(drop).ok_or(Error::NotLeader)
}
