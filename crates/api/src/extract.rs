//! The framework's extractors, with errors in the API's own form.

use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::timeout;
use utoipa::IntoParams;

use crate::error::{Error, Result};
use crate::queue::STEP_TIMEOUT;

pub(crate) struct Path<T>(pub(crate) T);
pub(crate) struct Query<T>(pub(crate) T);
pub(crate) struct Body<T>(pub(crate) T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let path = extract::Path::from_request_parts(parts, state).await;
        path.map(|it| Self(it.0)).map_err(Error::malformed)
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let query = extract::Query::try_from_uri(&parts.uri);
        query.map(|it| Self(it.0)).map_err(Error::malformed)
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Body<T> {
    type Rejection = Error;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        let late = |_| Error::Malformed(StatusCode::REQUEST_TIMEOUT, "the body is late".into());
        let body = timeout(STEP_TIMEOUT, axum::Json::from_request(request, state));
        let axum::Json(mut body) = (body.await.map_err(late)?)
            .map_err(|it| Error::Malformed(it.status(), it.body_text()))?;
        conform(&mut body, false)?;
        serde_path_to_error::deserialize(body)
            .map(Self)
            .map_err(Error::malformed)
    }
}

/// Makes serde agree with the OpenAPI document. There, `4096.0` is an integer, integers are signed, and an
/// object cannot be written as a list of its values.
fn conform(value: &mut Value, may_be_list: bool) -> Result<()> {
    match value {
        Value::Object(fields) => {
            for (name, value) in fields {
                conform(value, name == "hosts" || name == "volumes")?;
            }
        }
        Value::Array(_) if !may_be_list => return Err(Error::malformed("a list is out of place")),
        Value::Number(number) if !number.is_i64() => {
            let whole = (number.as_f64()).filter(|it| it.fract() == 0.0 && *it < i64::MAX as f64);
            let error = || Error::malformed(format!("{number} is not a 64-bit signed integer"));
            *value = (whole.ok_or_else(error)? as i64).into();
        }
        _ => {}
    }
    Ok(())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Force {
    /// Delete it even if it is attached.
    #[serde(default)]
    pub(crate) force: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Paging {
    /// The `next` of the page before.
    pub(crate) after: Option<String>,
    /// The most items to return.
    #[param(minimum = 1, maximum = 100, default = 100)]
    limit: Option<u32>,
}

impl Paging {
    const MAX_ITEMS: u32 = 100;

    pub(crate) fn limit(&self) -> Result<u32> {
        Some(self.limit.unwrap_or(Self::MAX_ITEMS))
            .filter(|it| (1..=Self::MAX_ITEMS).contains(it))
            .ok_or_else(|| Error::malformed(format!("`limit` is from 1 to {}", Self::MAX_ITEMS)))
    }

    /// Makes a page of `views`, which follow `after` in order. They must go beyond the page, unless it
    /// is the last.
    pub(crate) fn page<V, T: From<V>>(
        &self,
        mut views: Vec<V>,
        name: fn(&V) -> &String,
    ) -> Result<axum::Json<crate::model::Page<T>>> {
        let limit = self.limit()? as usize;
        let next = (views.len() > limit).then(|| name(&views[limit - 1]).clone());
        views.truncate(limit);
        let items = views.into_iter().map(T::from).collect();
        Ok(axum::Json(crate::model::Page { items, next }))
    }
}
