//! A handler's way to the manager, in the name of one request's token.
//!
//! A change that is sent again under its idempotency key does nothing, and is answered with its subject
//! as that is now. So a handler that waits for a change to be confirmed simply repeats the change.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::HeaderValue;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use serde::Deserialize;
use stonework_control::message::{AdminRequest, Reply};
use stonework_control::{ApiSecret, BearerRequest, Cause, Refusal, RefusalKind, VolumeView};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

use crate::decisions::{DECIDED_AT, now_ms};
use crate::error::{Error, Result};
use crate::extract::Query;
use crate::queue::{Owner, Queue, STEP_TIMEOUT};

pub(crate) const IDEMPOTENCY_KEY: &str = "Idempotency-Key";
pub(crate) const MAX_KEY_BYTES: usize = 255;
const DEFAULT_WAIT_SECONDS: u64 = 30;
const MAX_WAIT_SECONDS: u64 = 120;

/// Takes the one kind of reply that a request can have.
macro_rules! reply {
    ($reply:expr, $kind:ident) => {
        match $reply {
            stonework_control::message::Reply::$kind(value) => value,
            _ => unreachable!(concat!("the manager's reply is not ", stringify!($kind))),
        }
    };
}
pub(crate) use reply;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Patience {
    /// How many seconds to wait for the change to be confirmed, before the error `unconfirmed`.
    #[param(maximum = 120, default = 30)]
    wait: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct Caller {
    queue: Arc<Queue>,
    connection: Option<Owner>,
    pub(crate) secret: ApiSecret,
    /// It is random if the client has sent none.
    pub(crate) idempotency_key: Vec<u8>,
    pub(crate) has_own_key: bool,
    /// A request that makes several changes waits for its tenant's rate. A retry would begin again.
    pub(crate) waits_for_rate: bool,
    /// See [`BearerRequest::earlier_refusal`].
    earlier_refusal: Option<Refusal>,
    decided_at_ms: Option<u64>,
    arrived_at: Instant,
    patience: Duration,
}

impl FromRequestParts<Arc<Queue>> for Caller {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, queue: &Arc<Queue>) -> Result<Self> {
        let token = (parts.headers.get(AUTHORIZATION))
            .and_then(|it| it.to_str().ok()?.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"));
        let secret = token.map_or("", |(_, token)| token.trim()).parse()?;

        let key = (parts.headers.get(IDEMPOTENCY_KEY)).map(|it| it.as_bytes().to_vec());
        let key = key.filter(|it| !it.is_empty());
        if key.as_ref().is_some_and(|it| it.len() > MAX_KEY_BYTES) {
            let message = format!("an {IDEMPOTENCY_KEY} has at most {MAX_KEY_BYTES} bytes");
            return Err(Error::malformed(message));
        }
        let Query(Patience { wait }) = Query::from_request_parts(parts, queue).await?;
        if wait > Some(MAX_WAIT_SECONDS) {
            let message = format!("`wait` is at most {MAX_WAIT_SECONDS} seconds");
            return Err(Error::malformed(message));
        }

        let parse = |text: &HeaderValue| {
            let time = text.to_str().ok().and_then(|it| it.parse::<u64>().ok());
            time.ok_or_else(|| Error::malformed(format!("{DECIDED_AT} must be a whole number")))
        };
        let decided_at_ms = parts.headers.get(DECIDED_AT).map(parse).transpose()?;

        Ok(Self {
            decided_at_ms: decided_at_ms.map(|it| it.min(now_ms())),
            queue: queue.clone(),
            connection: parts.extensions.get().cloned(),
            secret,
            has_own_key: key.is_some(),
            waits_for_rate: false,
            earlier_refusal: None,
            idempotency_key: key.unwrap_or_else(random_key),
            arrived_at: Instant::now(),
            patience: Duration::from_secs(wait.unwrap_or(DEFAULT_WAIT_SECONDS)),
        })
    }
}

impl Caller {
    /// The same caller, for a further change that is part of the request.
    pub(crate) fn with_new_key(&self) -> Self {
        Self {
            idempotency_key: random_key(),
            ..self.clone()
        }
    }

    /// The same caller, for a further change that no copy of the request may make again. No client's key
    /// has a NUL.
    pub(crate) fn for_second_change(&self) -> Self {
        Self {
            idempotency_key: [&self.idempotency_key[..], b"\0"].concat(),
            ..self.clone()
        }
    }

    /// The same caller, for the last change of a request whose earlier step has been refused.
    pub(crate) fn after(&self, refusal: Refusal) -> Self {
        Self {
            earlier_refusal: Some(refusal),
            ..self.clone()
        }
    }

    /// Waits until no other request of this token works on the subject, so that two copies of a request
    /// with several steps do not undo each other's.
    pub(crate) async fn take_turn(&self, subject: &str) -> OwnedMutexGuard<()> {
        self.queue.lock_of(&self.secret, subject).lock_owned().await
    }

    /// Attaches or detaches, unless [that is outdated](crate::decisions).
    pub(crate) async fn in_order<T>(
        &self,
        attachment: (&str, &str),
        attaches: bool,
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some(decided_at_ms) = self.decided_at_ms else {
            return change.await;
        };
        let [own, opposite] = [attaches, !attaches].map(|it| self.secret.derive(&(attachment, it)));
        if self.queue.decisions.has_later(&opposite, decided_at_ms) {
            let message = "a request that was decided on after this one has changed the attachment";
            return Err(Error::new(RefusalKind::Overtaken, message));
        }
        let outcome = change.await?;
        self.queue.decisions.note(own, decided_at_ms);
        Ok(outcome)
    }

    /// For a change that would act anew each time that it was repeated without a key.
    pub(crate) fn demand_key(&self) -> Result<()> {
        let message = format!("this request must not act twice, so it needs an {IDEMPOTENCY_KEY}");
        let refusal = Refusal::new(RefusalKind::Invalid, message)
            .hint("send that header with a new UUID, and with the same one in each retry");
        self.has_own_key.then_some(()).ok_or(refusal.into())
    }

    pub(crate) async fn ask(&self, request: AdminRequest) -> Result<Reply> {
        let call = self.queue.call(BearerRequest {
            secret: self.secret.clone(),
            idempotency_key: self.idempotency_key.clone(),
            request,
            earlier_refusal: self.earlier_refusal.clone(),
        });
        let late = |_| Error::new(RefusalKind::Unavailable, "the manager is too busy");
        let response = timeout(STEP_TIMEOUT, call).await.map_err(late)?;
        let response = response.ok_or(Error::NotLeader)?;

        let is_stranger = matches!(&response, Err(it) if it.kind == RefusalKind::Unauthorized);
        if let Some(connection) = self.connection.as_ref().filter(|_| !is_stranger) {
            connection.set(self.queue.lane_of(&self.secret));
        }
        Ok(response?)
    }

    /// Repeats the request, while there is time, for as long as the manager or `judge` says that
    /// something is unconfirmed.
    pub(crate) async fn ask_until<T>(
        &self,
        request: AdminRequest,
        judge: impl Fn(Reply) -> Result<T>,
    ) -> Result<T> {
        loop {
            match self.ask(request.clone()).await.and_then(&judge) {
                Err(error) if self.waits_after(&error) => {}
                outcome => return outcome,
            }
            let pause = self.arrived_at.elapsed() / 4;
            sleep(pause.clamp(Duration::from_millis(2), Duration::from_millis(250))).await;
        }
    }

    /// [`Self::ask_until`], for a request whose reply is a volume.
    pub(crate) async fn volume(&self, request: AdminRequest) -> Result<VolumeView> {
        self.ask_until(request, |it| Ok(reply!(it, Volume))).await
    }

    fn waits_after(&self, error: &Error) -> bool {
        (error.is(RefusalKind::Unconfirmed)
            || error.cause() == Some(&Cause::Flattening)
            || error.is(RefusalKind::TooFast) && self.waits_for_rate)
            && self.arrived_at.elapsed() < self.patience
    }
}

fn random_key() -> Vec<u8> {
    rand::random::<[u8; 16]>().into()
}
