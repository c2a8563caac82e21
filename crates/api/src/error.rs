//! Errors as HTTP responses. Their bodies are those that the command line prints under `--json`.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use stonework_control::{Cause, Refusal, RefusalKind};

use crate::model::{ErrorBody, Failure};

pub(crate) type Result<T> = std::result::Result<T, Error>;

pub(crate) enum Error {
    Refused(Refusal),
    /// The request does not fit the OpenAPI document, and the manager has not seen it.
    Malformed(StatusCode, String),
    NotLeader,
}

impl Error {
    pub(crate) fn new(kind: RefusalKind, message: impl Into<String>) -> Self {
        Refusal::new(kind, message).into()
    }

    pub(crate) fn malformed(message: impl ToString) -> Self {
        Self::Malformed(StatusCode::BAD_REQUEST, message.to_string())
    }

    pub(crate) fn unconfirmed(message: impl Into<String>) -> Self {
        let refusal = Refusal::new(RefusalKind::Unconfirmed, message);
        refusal.hint("repeat the request to wait longer").into()
    }

    pub(crate) fn is(&self, kind: RefusalKind) -> bool {
        matches!(self, Self::Refused(it) if it.kind == kind)
    }

    pub(crate) fn cause(&self) -> Option<&Cause> {
        match self {
            Self::Refused(refusal) => refusal.cause.as_ref(),
            _ => None,
        }
    }

    pub(crate) fn is_done_already(&self) -> bool {
        matches!(self, Self::Refused(it) if it.is_done_already)
    }
}

/// A deletion that finds nothing to delete has succeeded.
pub(crate) fn deleted<T>(outcome: Result<T>) -> Result<StatusCode> {
    match outcome {
        Err(error) if !error.is_done_already() => Err(error),
        _ => Ok(StatusCode::NO_CONTENT),
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

fn status_of(code: &str) -> StatusCode {
    match code {
        "unauthorized" => StatusCode::UNAUTHORIZED,
        "forbidden" => StatusCode::FORBIDDEN,
        "not_found" | "not_attached" => StatusCode::NOT_FOUND,
        "invalid" | "key_reused" => StatusCode::UNPROCESSABLE_ENTITY,
        "too_fast" => StatusCode::TOO_MANY_REQUESTS,
        "unavailable" => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::CONFLICT,
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let cause = self.cause().cloned();
        let (status, code, message, hint) = match self {
            Self::Refused(it) => {
                let code = it.kind.code();
                (status_of(code), code, it.message, it.hint)
            }
            Self::Malformed(status, message) => {
                let hint = "see /v1/openapi.json";
                (status, "malformed", message, Some(hint.into()))
            }
            Self::NotLeader => (
                StatusCode::SERVICE_UNAVAILABLE,
                "not_leader",
                "this manager does not lead".into(),
                Some("repeat the request at the manager whose /v1/ready succeeds".into()),
            ),
        };
        let error = Failure {
            code: code.into(),
            message,
            hint,
            cause: cause.as_ref().map(|it| it.code().into()),
            hosts: cause.as_ref().map_or(&[][..], Cause::hosts).into(),
        };

        let mut response = (status, Json(ErrorBody { error })).into_response();
        let (name, value) = match code {
            "unauthorized" => (header::WWW_AUTHENTICATE, "Bearer"),
            "too_fast" | "unconfirmed" | "unavailable" | "not_leader" => (header::RETRY_AFTER, "1"),
            _ => return response,
        };
        (response.headers_mut()).insert(name, HeaderValue::from_static(value));
        response
    }
}
