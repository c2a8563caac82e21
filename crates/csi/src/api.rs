//! A blocking client of the HTTP API, which repeats requests and gives errors their gRPC codes.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, ensure};
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use stonework_api::model::{ErrorBody, Failure, Page};
use stonework_api::{CLOCK, DECIDED_AT};
use tonic::{Code, Status};
use ureq::tls::{PemItem, RootCerts, TlsConfig};

use crate::Result;

/// After this long, the orchestrator is told why a request does not succeed, and repeats it itself.
const PATIENCE: Duration = Duration::from_secs(10);

/// How to reach the API.
#[derive(Clone, clap::Args)]
pub struct ApiOptions {
    /// Each manager's API, such as https://manager-1:7443, with commas between them
    #[arg(
        long,
        env = "STONEWORK_API",
        value_name = "URL",
        value_delimiter = ',',
        required = true
    )]
    api: Vec<String>,
    /// The API's certificate or its authority's, as PEM
    #[arg(long)]
    ca_file: PathBuf,
    /// A file with the API token. It is read for each request, so it can be replaced at any time
    #[arg(long)]
    token_file: PathBuf,
}

impl ApiOptions {
    pub(crate) fn pass_to(&self, command: &mut Command) {
        command.arg("--api").arg(self.api.join(","));
        command.arg("--ca-file").arg(&self.ca_file);
        command.arg("--token-file").arg(&self.token_file);
    }
}

pub(crate) struct Api {
    pub(crate) options: ApiOptions,
    agent: ureq::Agent,
    /// The index of the manager to ask next.
    manager: AtomicUsize,
    /// The API's clock in its last response, and when that came.
    clock: Mutex<Option<(u64, Instant)>>,
    last_decided_at_ms: AtomicU64,
}

/// Why one copy of a request did not succeed.
enum Setback {
    Refused(Status),
    /// The leader has dealt with the copy, and asks for another after this pause.
    NotYet(Status, Duration),
    /// The copy has not left this process.
    Unsent(Status),
    /// The copy may have acted, or may still act.
    InDoubt(Status),
}

impl Api {
    pub(crate) fn new(options: ApiOptions) -> anyhow::Result<Self> {
        for url in &options.api {
            ensure!(
                url.starts_with("https://") && url.parse::<ureq::http::Uri>().is_ok(),
                "`{url}` is not the address of an API\nhint: write it as https://HOST:PORT"
            );
        }

        let path = options.ca_file.display();
        let pem = fs::read(&options.ca_file).with_context(|| format!("cannot read {path}"))?;
        let roots = Vec::from_iter(ureq::tls::parse_pem(&pem).filter_map(|item| match item {
            Ok(PemItem::Certificate(it)) => Some(it),
            _ => None,
        }));
        ensure!(
            !roots.is_empty(),
            "{path} holds no certificate\nhint: give the API's certificate or its authority's, as PEM"
        );

        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(provider)
            .root_certs(RootCerts::new_with_certs(&roots));
        let config = ureq::Agent::config_builder()
            .tls_config(tls.build())
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_connect(Some(Duration::from_secs(5)))
            // The manager itself waits for up to 30 seconds.
            .timeout_global(Some(Duration::from_secs(45)));
        Ok(Self {
            options,
            agent: config.build().into(),
            manager: AtomicUsize::new(0),
            clock: Mutex::default(),
            last_decided_at_ms: AtomicU64::new(0),
        })
    }

    pub(crate) fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.send("GET", path, ())
    }

    /// Deletes something, which need not exist.
    pub(crate) fn delete(&self, path: &str) -> Result<()> {
        found::<()>(self.send("DELETE", path, ())).map(drop)
    }

    /// Every page of a list.
    pub(crate) fn list<T: DeserializeOwned>(&self, path: &str) -> Result<Vec<T>> {
        let mut all: Page<T> = self.get(path)?;
        while let Some(after) = all.next {
            let page: Page<T> = self.get(&format!("{path}?after={after}"))?;
            all.items.extend(page.items);
            all.next = page.next;
        }
        Ok(all.items)
    }

    /// Attaches or detaches. The API refuses that once a controller which has replaced this one has done the opposite.
    pub(crate) fn change_attachment(
        &self,
        method: &str,
        path: &str,
        body: impl Serialize,
        decided_at: Instant,
    ) -> Result<()> {
        if self.clock.lock().unwrap().is_none() {
            self.get::<()>("/ready")?;
        }
        let decided_at_ms = self.clock.lock().unwrap().map(|(clock_ms, seen_at)| {
            let time =
                Duration::from_millis(clock_ms) + decided_at.saturating_duration_since(seen_at);
            let time = time.saturating_sub(seen_at.saturating_duration_since(decided_at));
            // A slow response makes the clock seem to go back.
            let time_ms = time.as_millis() as u64;
            time_ms.max(self.last_decided_at_ms.fetch_max(time_ms, Relaxed))
        });
        (self.send_decided::<IgnoredAny>(method, path, body, decided_at_ms)).map(drop)
    }

    pub(crate) fn send<T: DeserializeOwned>(
        &self,
        method: &str,
        path: &str,
        body: impl Serialize,
    ) -> Result<T> {
        self.send_decided(method, path, body, None)
    }

    /// A change whose response is lost may still act later, so that an old detach would end a new
    /// attachment. Such a change is therefore repeated under one idempotency key until the leader
    /// answers, however long that takes, while the caller keeps the volume locked.
    fn send_decided<T: DeserializeOwned>(
        &self,
        method: &str,
        path: &str,
        body: impl Serialize,
        decided_at_ms: Option<u64>,
    ) -> Result<T> {
        let body = match method {
            "GET" | "DELETE" => String::new(),
            _ => serde_json::to_string(&body).expect("the API's types are JSON"),
        };
        let key = format!("{:032x}", rand::random::<u128>());
        let started = Instant::now();
        let mut is_in_doubt = false;

        loop {
            let manager = self.manager.load(Relaxed);
            let setback = match self.send_once(manager, method, path, &key, &body, decided_at_ms) {
                Ok(text) => {
                    // The parser's error could quote an attachment's secret.
                    return serde_json::from_str(if text.is_empty() { "null" } else { &text })
                        .map_err(|_| {
                            Status::internal(format!(
                                "cannot parse the response to {method} {path}"
                            ))
                        });
                }
                Err(setback) => setback,
            };

            is_in_doubt |= method != "GET" && matches!(setback, Setback::InDoubt(_));
            let (status, pause) = match setback {
                Setback::Refused(status) => return Err(status),
                Setback::NotYet(status, pause) => {
                    // An unconfirmed change has used its key, so no other copy can act.
                    is_in_doubt &= status.code() != Code::DeadlineExceeded;
                    (status, pause)
                }
                Setback::Unsent(status) | Setback::InDoubt(status) => {
                    self.manager
                        .store((manager + 1) % self.options.api.len(), Relaxed);
                    (status, Duration::from_secs(1))
                }
            };
            if started.elapsed() >= PATIENCE {
                if !is_in_doubt {
                    return Err(status);
                }
                tracing::warn!("still repeating {method} {path}: {}", status.message());
            }
            thread::sleep(pause);
        }
    }

    fn send_once(
        &self,
        manager: usize,
        method: &str,
        path: &str,
        key: &str,
        body: &str,
        decided_at_ms: Option<u64>,
    ) -> std::result::Result<String, Setback> {
        let unusable = |why: &dyn std::fmt::Display| {
            let file = self.options.token_file.display();
            Setback::Refused(Status::unauthenticated(format!(
                "cannot use the token in {file}: {why}"
            )))
        };
        let token = fs::read_to_string(&self.options.token_file).map_err(|it| unusable(&it))?;
        let url = self.options.api[manager]
            .trim_end_matches('/')
            .trim_end_matches("/v1");
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{url}/v1{path}"))
            .header("Authorization", format!("Bearer {}", token.trim()))
            .header("Idempotency-Key", key)
            .header("Content-Type", "application/json");
        let request =
            (decided_at_ms.into_iter()).fold(request, |it, time| it.header(DECIDED_AT, time));
        let request = request.body(body).map_err(|it| unusable(&it))?;

        let lost = |error| {
            let status = Status::unavailable(format!("cannot reach {url}: {error}"));
            match is_unsent(&error) {
                true => Setback::Unsent(status),
                false => Setback::InDoubt(status),
            }
        };
        let mut response = self.agent.run(request).map_err(lost)?;
        let clock = response.headers().get(CLOCK);
        if let Some(clock_ms) = clock.and_then(|it| it.to_str().ok()?.parse().ok()) {
            *self.clock.lock().unwrap() = Some((clock_ms, Instant::now()));
        }
        let text = response.body_mut().read_to_string().map_err(lost)?;
        if response.status().is_success() {
            return Ok(text);
        }

        // A load balancer's errors have other bodies.
        let status = match serde_json::from_str(&text) {
            Ok(ErrorBody { error }) => status_of(error),
            Err(_) => Status::unavailable(format!("{url} answers {}", response.status())),
        };
        let seconds =
            (response.headers().get("Retry-After")).and_then(|it| it.to_str().ok()?.parse().ok());
        Err(match seconds {
            _ if response.status().is_server_error() => Setback::InDoubt(status),
            Some(seconds) => Setback::NotYet(status, Duration::from_secs(seconds).min(PATIENCE)),
            None => Setback::Refused(status),
        })
    }
}

fn is_unsent(error: &ureq::Error) -> bool {
    use ureq::{Error, Timeout};
    match error {
        Error::HostNotFound
        | Error::ConnectionFailed
        | Error::Timeout(Timeout::Resolve | Timeout::Connect) => true,
        Error::Io(error) => {
            let tls = error.get_ref().and_then(|it| it.downcast_ref());
            error.kind() == ErrorKind::ConnectionRefused
                || matches!(tls, Some(rustls::Error::InvalidCertificate(_)))
        }
        _ => false,
    }
}

fn status_of(
    Failure {
        code,
        message,
        hint,
        cause,
        ..
    }: Failure,
) -> Status {
    let code = match code.as_str() {
        "malformed" | "invalid" => Code::InvalidArgument,
        "unauthorized" => Code::Unauthenticated,
        "forbidden" => Code::PermissionDenied,
        "not_found" | "not_attached" => Code::NotFound,
        "exists" => Code::AlreadyExists,
        "in_use" if cause.is_some_and(|it| it.ends_with("_limit")) => Code::ResourceExhausted,
        "in_use" => Code::FailedPrecondition,
        "no_room" | "over_quota" => Code::ResourceExhausted,
        "conflict" => Code::Aborted,
        "unconfirmed" => Code::DeadlineExceeded,
        _ => Code::Unavailable,
    };
    match hint {
        Some(hint) => Status::new(code, format!("{message}; hint: {hint}")),
        None => Status::new(code, message),
    }
}

/// Turns "not found" into `None`.
pub(crate) fn found<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(status) if status.code() == Code::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
