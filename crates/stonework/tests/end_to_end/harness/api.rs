//! A client of the HTTP API, which shares no code with it.

use std::sync::Arc;

use serde_json::Value;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use super::{Run, TIMEOUT, TestCluster, eventually};

#[derive(Clone)]
pub struct Api {
    agent: ureq::Agent,
    /// The base URL of each manager.
    pub urls: Vec<String>,
    pub token: String,
    key: Option<String>,
    pub decided_at_ms: Option<u64>,
}

/// A response's status and body.
#[derive(Debug, PartialEq)]
pub struct Answer(pub u16, pub Value);

impl Answer {
    /// Expects this status, and returns the body.
    #[track_caller]
    pub fn is(self, status: u16) -> Value {
        assert_eq!(self.0, status, "{}", self.1);
        self.1
    }

    /// Expects an error with this code.
    #[track_caller]
    pub fn fails(self, status: u16, code: &str) {
        assert_eq!(self.is(status)["error"]["code"], code);
    }
}

impl TestCluster {
    /// A client with the token that `stonework api-token create` makes of these words.
    #[track_caller]
    pub fn api_as(&self, words: &str) -> Api {
        let token = (self.command(&format!("api-token create {words}"))).succeeds();
        let (url, certificate) = self.api().unwrap();
        let certificate = Certificate::from_pem(&std::fs::read(certificate).unwrap()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(provider)
            .root_certs(RootCerts::new_with_certs(&[certificate]));
        let config = ureq::Agent::config_builder()
            .tls_config(tls.build())
            .proxy(None)
            .http_status_as_error(false)
            .timeout_global(Some(TIMEOUT));
        Api {
            agent: config.build().into(),
            urls: vec![url],
            token: token.trim().into(),
            key: None,
            decided_at_ms: None,
        }
    }

    /// A client for a new tenant with these options.
    #[track_caller]
    pub fn tenant(&self, name: &str, options: &str) -> Api {
        (self.command(&format!("tenant set {name} {options}"))).succeeds();
        self.api_as(&format!("{name} --tenant {name}"))
    }
}

impl Api {
    /// The same client, with an idempotency key.
    pub fn keyed(&self, key: &str) -> Self {
        Self {
            key: Some(key.into()),
            ..self.clone()
        }
    }

    /// Sends a request, such as `GET /volumes`, once to one manager. A null body is left out.
    pub fn try_at(&self, url: &str, line: &str, body: &Value) -> Result<Answer, ureq::Error> {
        let (method, path) = line.split_once(' ').unwrap();
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{url}{path}"))
            .header("Authorization", format!("Bearer {}", self.token))
            .header("Idempotency-Key", self.key.as_deref().unwrap_or_default())
            .header("Content-Type", "application/json");
        let request = (self.decided_at_ms.into_iter())
            .fold(request, |it, time| it.header("Stonework-Decided-At", time));
        let body = (!body.is_null()).then(|| body.to_string());
        let mut response = self.agent.run(request.body(body.unwrap_or_default())?)?;
        let text = response.body_mut().read_to_string()?;
        let body = (!text.is_empty()).then(|| serde_json::from_str(&text).unwrap());
        Ok(Answer(response.status().as_u16(), body.unwrap_or_default()))
    }

    /// Repeats a request at each manager in turn, as a platform would, until one gives a final answer.
    #[track_caller]
    pub fn send(&self, line: &str, body: Value) -> Answer {
        let mut answer = None;
        eventually(&format!("{line} is answered"), || {
            let mut answers = self.urls.iter().flat_map(|it| self.try_at(it, line, &body));
            answer = answers.find(|it| it.0 != 503 && it.1["error"]["code"] != "unconfirmed");
            answer.is_some()
        });
        answer.unwrap()
    }

    /// The same, without a body.
    #[track_caller]
    pub fn ask(&self, line: &str) -> Answer {
        self.send(line, Value::Null)
    }

    /// The names in a list, which it reads in pages of two.
    #[track_caller]
    pub fn names(&self, path: &str) -> Vec<String> {
        let (mut names, mut after) = (Vec::new(), Some(String::new()));
        while let Some(last) = after {
            let page = self
                .ask(&format!("GET {path}?limit=2&after={last}"))
                .is(200);
            let items = page["items"].as_array().unwrap();
            assert!(items.len() <= 2);
            names.extend(items.iter().map(|it| it["name"].as_str().unwrap().into()));
            after = page["next"].as_str().map(String::from);
        }
        names
    }
}
