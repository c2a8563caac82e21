//! The list of operations, from which both the router and the OpenAPI document are made.

use std::sync::{Arc, LazyLock};

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::{StatusCode, header};
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::get;
use utoipa::openapi::path::{Operation, ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, ObjectBuilder, Ref, Required, ResponseBuilder, Type};
use utoipa::{IntoParams, OpenApi};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::caller::{IDEMPOTENCY_KEY, MAX_KEY_BYTES, Patience};
use crate::decisions::{CLOCK, now_ms};
use crate::error::Error;
use crate::model::ErrorBody;
use crate::queue::Queue;
use crate::{
    attachments, backups, clones, cluster, images, snapshots, tenants, trash, upgrades, volumes,
};

const MAX_BODY_BYTES: usize = 64 << 10;

#[derive(OpenApi)]
#[openapi(
    info(title = "Stonework", description = "Volumes, attachments, snapshots, clones and tenants."),
    security(("token" = [])),
    components(schemas(ErrorBody)),
)]
struct Preamble;

fn operations() -> OpenApiRouter<Arc<Queue>> {
    OpenApiRouter::with_openapi(Preamble::openapi())
        .routes(routes!(volumes::list_volumes, volumes::create_volume))
        .routes(routes!(volumes::get_volume, volumes::delete_volume))
        .routes(routes!(volumes::resize_volume))
        .routes(routes!(volumes::limit_volume))
        .routes(routes!(attachments::get_attachment))
        .routes(routes!(attachments::attach, attachments::detach))
        .routes(routes!(attachments::get_host))
        .routes(routes!(snapshots::list_snapshots))
        .routes(routes!(snapshots::create_snapshot))
        .routes(routes!(snapshots::create_snapshot_set))
        .routes(routes!(snapshots::get_snapshot, snapshots::delete_snapshot))
        .routes(routes!(clones::clone_volume))
        .routes(routes!(clones::flatten_volume))
        .routes(routes!(clones::roll_back))
        .routes(routes!(backups::get_backups, backups::request_backup))
        .routes(routes!(images::list_images))
        .routes(routes!(images::publish, images::unpublish))
        .routes(routes!(trash::list_trash))
        .routes(routes!(trash::get_trashed, trash::purge_trashed))
        .routes(routes!(trash::restore_volume))
        .routes(routes!(tenants::list_tenants))
        .routes(routes!(tenants::get_tenant))
        .routes(routes!(tenants::set_tenant, tenants::remove_tenant))
        .routes(routes!(tenants::list_tokens, tenants::create_token))
        .routes(routes!(tenants::revoke_token))
        .routes(routes!(tenants::whoami))
        .routes(routes!(cluster::get_health))
        .routes(routes!(cluster::get_capacity))
        .routes(routes!(cluster::ready))
        .routes(routes!(upgrades::get_releases))
        .routes(routes!(upgrades::can_stop_rack))
        .routes(routes!(upgrades::switch_format))
}

pub(crate) fn router(queue: Queue) -> Router {
    let document = async || ([(header::CONTENT_TYPE, "application/json")], openapi());
    let unknown = |status| async move || Error::Malformed(status, "no such operation".into());
    // Responses hold the secret addresses of attachments.
    let uncached = async |response: Response| ([(header::CACHE_CONTROL, "no-store")], response);
    Router::from(operations())
        .route("/v1/openapi.json", get(document))
        .fallback(unknown(StatusCode::NOT_FOUND))
        .method_not_allowed_fallback(unknown(StatusCode::METHOD_NOT_ALLOWED))
        .layer((
            DefaultBodyLimit::max(MAX_BODY_BYTES),
            map_response(uncached),
            map_response(async |response: Response| ([(CLOCK, now_ms().to_string())], response)),
        ))
        .with_state(Arc::new(queue))
}

/// The OpenAPI document, in JSON.
pub fn openapi() -> &'static str {
    static DOCUMENT: LazyLock<String> = LazyLock::new(|| {
        let mut document = operations().into_openapi();
        let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        (document.components.get_or_insert_default()).add_security_scheme("token", scheme);

        for (path, item) in &mut document.paths.paths {
            let changes = [&mut item.put, &mut item.post, &mut item.delete];
            for operation in changes.into_iter().flatten() {
                describe_any(operation, path);
                describe_change(operation);
            }
            item.get.iter_mut().for_each(|it| describe_any(it, path));
        }
        document.to_pretty_json().expect("it is all plain data")
    });
    &DOCUMENT
}

/// Adds the names in the path, and the errors.
fn describe_any(operation: &mut Operation, path: &str) {
    for name in path.split(['{', '}']).skip(1).step_by(2) {
        let parameter = ParameterBuilder::new()
            .name(name)
            .parameter_in(ParameterIn::Path)
            .required(Required::True)
            .description(Some(match name {
                "serial" => "The volume's serial.".into(),
                _ => format!("The {name}'s name."),
            }))
            .schema(Some(text().pattern(Some("^[A-Za-z0-9][A-Za-z0-9_.:@-]*$"))));
        (operation.parameters.get_or_insert_default()).push(parameter.build().into());
    }

    for (status, description) in [
        ("4XX", "`error.code` says what is wrong"),
        ("503", "The request may or may not have acted. Repeat it"),
    ] {
        let body = Content::new(Some(Ref::from_schema_name("ErrorBody")));
        let response = ResponseBuilder::new().description(description);
        let response = response.content("application/json", body);
        (operation.responses.responses).insert(status.into(), response.into());
    }
}

fn describe_change(operation: &mut Operation) {
    let key = ParameterBuilder::new()
        .name(IDEMPOTENCY_KEY)
        .parameter_in(ParameterIn::Header)
        .required(Required::False)
        .description(Some("The request acts once, however often it is sent."))
        .schema(Some(text().max_length(Some(MAX_KEY_BYTES))));
    let parameters = operation.parameters.get_or_insert_default();
    parameters.push(key.build().into());
    parameters.extend(Patience::into_params(|| None).into_iter().map(Into::into));
}

fn text() -> ObjectBuilder {
    ObjectBuilder::new().schema_type(Type::String)
}
