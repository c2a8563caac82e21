//! The web page. It is the same for everybody, and fetches all that it shows from `/overview.json`.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::json;
use stonework_net::pem;
use stonework_observe::http::{self, Request, Response, StatusCode, content, header, refusal};

use super::login::{Authenticator, Login};
use super::snapshot::SnapshotCache;

/// The `[web]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebConfig {
    /// Where to serve the page. Without `login`, it must be a loopback address.
    pub listen: SocketAddr,
    /// What `stonework login NAME` prints.
    pub login: Option<Login>,
    /// For HTTPS: the certificate and any intermediates, as PEM.
    pub certificate_file: Option<PathBuf>,
    /// Its private key, as PEM.
    pub key_file: Option<PathBuf>,
}

/// Why the page or the metrics cannot be served.
#[derive(Debug, thiserror::Error)]
pub enum WebError {
    /// The port cannot be had.
    #[error(transparent)]
    Listen(#[from] http::Error),
    /// The token for the metrics cannot be used.
    #[error(transparent)]
    MetricsToken(#[from] stonework_observe::TokenError),
    /// Anybody could read the page.
    #[error(
        "the web page would be open to all at {0}\n\
         hint: add the line that `stonework login NAME` prints under [web], or listen on 127.0.0.1"
    )]
    NoLogin(SocketAddr),
    /// One of the two files for HTTPS is not named.
    #[error(
        "HTTPS needs both `certificate_file` and `key_file` under [web]\nhint: give both, or neither"
    )]
    HalfTls,
    /// One of them is no good.
    #[error("{0}\nhint: under [web], give a certificate and its key, each as PEM")]
    Tls(#[from] pem::Unusable),
}

impl WebConfig {
    /// Refuses settings that cannot work or are not safe, and reads the files for HTTPS.
    pub(crate) fn load(&self) -> Result<Option<Arc<rustls::ServerConfig>>, WebError> {
        let tls = match (&self.certificate_file, &self.key_file) {
            (Some(certificate_file), Some(key_file)) => {
                Some(pem::server_config(certificate_file, key_file, None)?)
            }
            (None, None) => None,
            _ => return Err(WebError::HalfTls),
        };
        if !self.listen.ip().is_loopback() && self.login.is_none() {
            return Err(WebError::NoLogin(self.listen));
        }
        Ok(tls)
    }
}

pub(super) fn serve(
    config: &WebConfig,
    cache: Arc<SnapshotCache>,
) -> Result<http::Server, WebError> {
    let tls = config.load()?;
    if !config.listen.ip().is_loopback() && tls.is_none() {
        tracing::warn!(
            "the web page's password crosses the network in the clear; set `certificate_file` in [web]"
        );
    }

    let scheme = if tls.is_some() { "https" } else { "http" };
    let authenticator = config.login.clone().map(Authenticator::new);
    let server = http::Server::start(
        "web",
        config.listen,
        tls,
        move |request| match &authenticator {
            Some(authenticator) => {
                let shown = request.headers.get(header::AUTHORIZATION);
                let cookies = request
                    .headers
                    .get(header::COOKIE)
                    .and_then(|it| it.to_str().ok())
                    .unwrap_or_default();
                if !shown.map_or(Some(false), |shown| {
                    authenticator.admits(shown.as_bytes(), cookies)
                })? {
                    return Some(challenge());
                }
                let mut response = route(request, &cache)?;
                response.headers_mut().extend(
                    authenticator
                        .cookie()
                        .parse()
                        .map(|cookie| (header::SET_COOKIE, cookie)),
                );
                Some(response)
            }
            None if is_for_loopback(request) => route(request, &cache),
            None => Some(refusal(
                StatusCode::FORBIDDEN,
                "without a login, ask for this page as localhost or 127.0.0.1",
            )),
        },
    )?;
    tracing::info!(
        url = format!("{scheme}://{}/", server.address()),
        "serving the web page"
    );
    Ok(server)
}

/// Any site can point its own name at loopback, and have its ephemeral client's browser read this
/// page for it.
fn is_for_loopback(request: &Request) -> bool {
    let host = request
        .headers
        .get(header::HOST)
        .and_then(|host| host.to_str().ok())
        .unwrap_or_default();
    let name = host
        .rsplit_once(':')
        .filter(|(_, port)| port.parse::<u16>().is_ok())
        .map_or(host, |(name, _)| name);
    name == "localhost"
        || name
            .trim_matches(['[', ']'])
            .parse::<IpAddr>()
            .is_ok_and(|ip| ip.is_loopback())
}

fn challenge() -> Response {
    let mut response = refusal(
        StatusCode::UNAUTHORIZED,
        "this page needs a name and a password",
    );
    let how = header::HeaderValue::from_static(r#"Basic realm="Stonework", charset="UTF-8""#);
    response.headers_mut().insert(header::WWW_AUTHENTICATE, how);
    response
}

fn route(request: &Request, cache: &SnapshotCache) -> Option<Response> {
    const SCRIPT: &str = "text/javascript; charset=utf-8";
    Some(match request.uri.path() {
        "/" => content("text/html; charset=utf-8", include_str!("page/index.html")),
        "/page.css" => content("text/css; charset=utf-8", include_str!("page/page.css")),
        "/icon.svg" => content("image/svg+xml", include_str!("page/icon.svg")),
        "/page.js" => content(SCRIPT, include_str!("page/page.js")),
        "/plot.js" => content(SCRIPT, include_str!("page/plot.js")),
        "/racks.js" => content(SCRIPT, include_str!("page/racks.js")),
        "/text.js" => content(SCRIPT, include_str!("page/text.js")),
        "/overview.json" => {
            let snapshot = cache.get(request)?;
            let json = || {
                json!({ "leads": snapshot.overview.is_some(), "overview": snapshot.overview })
                    .to_string()
                    .into()
            };
            content("application/json", snapshot.json.get_or_init(json).clone())
        }
        _ => refusal(StatusCode::NOT_FOUND, "there is no such page"),
    })
}
