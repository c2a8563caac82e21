//! `/v1/tenants` and `/v1/tokens`.

use axum::Json;
use axum::http::StatusCode;
use stonework_control::{ApiSecret, RefusalKind, Scope, TenancyRequest};

use crate::caller::{Caller, reply};
use crate::error::{Error, Result, deleted};
use crate::extract::{Body, Paging, Path, Query};
use crate::model::{Allowance, IssuedToken, NewToken, Page, Tenant, Token};

/// List the tenants
#[utoipa::path(get, path = "/v1/tenants", params(Paging), responses(
    (status = OK, body = Page<Tenant>, description = "A page of tenants, by name"),
))]
pub(crate) async fn list_tenants(
    caller: Caller,
    Query(paging): Query<Paging>,
) -> Result<Json<Page<Tenant>>> {
    let after = paging.after.clone();
    let reply = caller.ask(TenancyRequest::ListTenants { after }.into());
    paging.page(reply!(reply.await?, Tenants), |it| &it.name)
}

/// Show a tenant's quota and use
///
/// The tenant's own token may ask too.
#[utoipa::path(get, path = "/v1/tenants/{tenant}", responses(
    (status = OK, body = Tenant, description = "The tenant"),
))]
pub(crate) async fn get_tenant(caller: Caller, Path(name): Path<String>) -> Result<Json<Tenant>> {
    let reply = caller.ask(TenancyRequest::ShowTenant { name }.into());
    Ok(Json(reply!(reply.await?, Tenants).remove(0).into()))
}

/// Create a tenant, or replace its allowance
#[utoipa::path(put, path = "/v1/tenants/{tenant}", request_body = Allowance, responses(
    (status = OK, body = Tenant, description = "The tenant"),
))]
pub(crate) async fn set_tenant(
    caller: Caller,
    Path(tenant): Path<String>,
    Body(allowance): Body<Allowance>,
) -> Result<Json<Tenant>> {
    let (name, allowance) = (tenant.clone(), allowance.into());
    (caller.ask(TenancyRequest::SetTenant { name, allowance }.into())).await?;
    get_tenant(caller, Path(tenant)).await
}

/// Remove a tenant that has no volumes, and revoke its tokens
#[utoipa::path(delete, path = "/v1/tenants/{tenant}", responses(
    (status = NO_CONTENT, description = "There is no such tenant now"),
))]
pub(crate) async fn remove_tenant(caller: Caller, Path(name): Path<String>) -> Result<StatusCode> {
    end_right(&caller, TenancyRequest::RemoveTenant { name }).await
}

/// The first answer says that the change is made, and the second that the servers have confirmed it.
pub(crate) async fn end_right(caller: &Caller, request: TenancyRequest) -> Result<StatusCode> {
    let ask = || caller.ask_until(request.clone().into(), Ok);
    deleted(match ask().await {
        Ok(_) => ask().await,
        refusal => refusal,
    })
}

/// List the tokens
#[utoipa::path(get, path = "/v1/tokens", params(Paging), responses(
    (status = OK, body = Page<Token>, description = "A page of tokens, by name"),
))]
pub(crate) async fn list_tokens(
    caller: Caller,
    Query(paging): Query<Paging>,
) -> Result<Json<Page<Token>>> {
    let after = paging.after.clone();
    let reply = caller.ask(TenancyRequest::ListTokens { after }.into());
    paging.page(reply!(reply.await?, ApiTokens), |it| &it.name)
}

/// Make a token for a tenant or for a host
///
/// The secret is not stored. Only a retry with the same idempotency key shows it again.
#[utoipa::path(post, path = "/v1/tokens", request_body = NewToken, responses(
    (status = CREATED, body = IssuedToken, description = "The token, with its secret"),
))]
pub(crate) async fn create_token(
    caller: Caller,
    Body(new): Body<NewToken>,
) -> Result<(StatusCode, Json<IssuedToken>)> {
    let scope = match (new.tenant, new.host) {
        (Some(tenant), None) => Scope::Tenant { tenant },
        (None, Some(host)) => Scope::Host { host },
        _ => {
            let message = "a token is either for a `tenant` or for a `host`";
            return Err(Error::new(RefusalKind::Invalid, message));
        }
    };
    let purpose = ("a new token", &new.name, &scope, &caller.idempotency_key);
    let secret = ApiSecret(caller.secret.derive(&purpose));
    let request = TenancyRequest::CreateToken {
        name: new.name,
        scope,
        hash: secret.hash(),
        lifetime_seconds: new.expires_in_seconds,
    };
    caller.ask(request.into()).await?;

    let (token, secret) = (show(&caller, &secret).await?, secret.reveal());
    Ok((StatusCode::CREATED, Json(IssuedToken { token, secret })))
}

/// Revoke a token
#[utoipa::path(delete, path = "/v1/tokens/{token}", responses(
    (status = NO_CONTENT, description = "No further request with the token is obeyed"),
))]
pub(crate) async fn revoke_token(caller: Caller, Path(name): Path<String>) -> Result<StatusCode> {
    end_right(&caller, TenancyRequest::RevokeToken { name }).await
}

/// Show the caller's own token
#[utoipa::path(get, path = "/v1/whoami", responses(
    (status = OK, body = Token, description = "The token"),
))]
pub(crate) async fn whoami(caller: Caller) -> Result<Json<Token>> {
    show(&caller, &caller.secret).await.map(Json)
}

async fn show(caller: &Caller, secret: &ApiSecret) -> Result<Token> {
    let hash = secret.hash();
    let reply = caller.ask(TenancyRequest::ShowToken { hash }.into());
    (reply!(reply.await?, ApiTokens).pop().map(Into::into))
        .ok_or_else(|| Error::new(RefusalKind::Overtaken, "the token has been revoked since"))
}
