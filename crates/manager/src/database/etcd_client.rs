//! The few calls that the manager makes of etcd, through its JSON gateway.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use rustls::pki_types::PrivateKeyDer;
use rustls::sign::CertifiedKey;
use serde::Deserialize;
use serde_json::{Value, json};
use stonework_control::DatabaseSpace;
use stonework_net::names;
use ureq::http::Uri;
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig};
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};

use super::interface::{DatabaseError, Row};
use crate::config::EtcdConfig;

const MAX_RESPONSE_BYTES: u64 = 256 << 20;

/// One step of a transaction.
pub(super) enum Operation<'a> {
    Put(Vec<u8>, &'a [u8]),
    Delete(Vec<u8>),
    DeleteAllUnder(&'a [u8]),
}

/// Some rows, and the revision of etcd when it was asked.
pub(super) struct Page {
    pub(super) rows: Vec<Row>,
    pub(super) revision: u64,
}

/// The gateway leaves out every field that has its default, and writes 64-bit numbers as strings.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Response {
    header: Header,
    kvs: Vec<Pair>,
    succeeded: bool,
    message: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Header {
    revision: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Pair {
    key: String,
    value: String,
}

/// ureq looks a member's name up for every call, even on an open connection, and the manager's loop waits for that.
#[derive(Debug)]
struct KnownNames;

impl Resolver for KnownNames {
    fn resolve(
        &self,
        uri: &Uri,
        _: &ureq::config::Config,
        _: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let name = host_and_port(uri).ok_or(ureq::Error::HostNotFound)?;
        let mut addresses = self.empty();
        for address in names::look_up(&name)? {
            _ = addresses.try_push(address);
        }
        Ok(addresses)
    }
}

fn host_and_port(uri: &Uri) -> Option<String> {
    DefaultResolver::host_and_port(uri.scheme()?, uri.authority()?)
}

/// Each call asks one member once. After a failure, the next call asks the next member.
pub(super) struct Client {
    agent: ureq::Agent,
    endpoints: Vec<String>,
    current: usize,
}

impl Client {
    pub(super) fn new(config: &EtcdConfig, timeout: Duration) -> Result<Self, DatabaseError> {
        let scheme = if config.ca_file.is_some() {
            "https://"
        } else {
            "http://"
        };
        if config.endpoints.is_empty()
            || !config
                .endpoints
                .iter()
                .all(|endpoint| endpoint.starts_with(scheme))
        {
            return Err(invalid(
                "give `endpoints` as https://HOST:PORT with a `ca_file`, or as http:// without one",
            ));
        }
        let identity = match (&config.ca_file, &config.certificate_file, &config.key_file) {
            (Some(_), Some(chain), Some(key)) => Some(identity(chain, key)?),
            (_, None, None) => None,
            _ => {
                return Err(invalid(
                    "a client certificate takes all of `ca_file`, `certificate_file` and \
                     `key_file`",
                ));
            }
        };
        let roots = config
            .ca_file
            .as_deref()
            .map(certificates)
            .transpose()?
            .unwrap_or_default();
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(Arc::new(
                rustls::crypto::aws_lc_rs::default_provider(),
            ))
            .root_certs(RootCerts::new_with_certs(&roots))
            .client_cert(identity);
        let agent = ureq::Agent::config_builder()
            .tls_config(tls.build())
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_connect(Some(timeout))
            .timeout_send_body(Some(timeout))
            .timeout_recv_response(Some(timeout))
            .timeout_recv_body(Some(timeout));
        let endpoints = config
            .endpoints
            .iter()
            .map(|endpoint| endpoint.trim_end_matches('/').into())
            .collect();
        // The next member is first asked when one has failed, and little of the lease is left by then.
        let uris = config.endpoints.iter().filter_map(|it| it.parse().ok());
        (uris.filter_map(|uri| host_and_port(&uri))).for_each(|name| names::look_ahead(&name));
        Ok(Self {
            agent: ureq::Agent::with_parts(agent.build(), DefaultConnector::new(), KnownNames),
            endpoints,
            current: 0,
        })
    }

    pub(super) fn member_count(&self) -> usize {
        self.endpoints.len()
    }

    /// Reads one key, linearizably.
    pub(super) fn get(&mut self, key: &[u8]) -> Result<Page, DatabaseError> {
        self.read(json!({ "key": text(key) }))
    }

    /// Reads up to `limit` of the keys under `prefix`, beginning at `from`, as of `revision`, where
    /// 0 is the newest.
    pub(super) fn list(
        &mut self,
        prefix: &[u8],
        from: &[u8],
        limit: u32,
        revision: u64,
    ) -> Result<Page, DatabaseError> {
        self.read(json!({
            "key": text(from),
            "range_end": end(prefix),
            "limit": limit,
            "revision": revision,
        }))
    }

    fn read(&mut self, request: Value) -> Result<Page, DatabaseError> {
        let response = self.call("range", &request)?;
        let decode = |pair: &Pair| {
            Some((
                STANDARD.decode(&pair.key).ok()?,
                STANDARD.decode(&pair.value).ok()?,
            ))
        };
        let rows = response.kvs.iter().map(decode).collect::<Option<_>>();
        let page = rows
            .zip(response.header.revision.parse().ok())
            .map(|(rows, revision)| Page { rows, revision });
        page.ok_or_else(|| self.fail("its answer is malformed"))
    }

    /// Makes all the `operations` if `key` holds `expected`, and otherwise none. Returns etcd's
    /// revision if it did.
    pub(super) fn transact<'a>(
        &mut self,
        key: &[u8],
        expected: Option<&[u8]>,
        operations: impl Iterator<Item = &'a Operation<'a>>,
    ) -> Result<Option<u64>, DatabaseError> {
        let compare = match expected {
            Some(value) => {
                json!({
                    "key": text(key),
                    "result": "EQUAL",
                    "target": "VALUE",
                    "value": text(value),
                })
            }
            None => {
                json!({ "key": text(key), "result": "EQUAL", "target": "VERSION", "version": 0 })
            }
        };
        let success = operations.map(|operation| match operation {
            Operation::Put(key, value) => {
                json!({ "request_put": { "key": text(key), "value": text(value) } })
            }
            Operation::Delete(key) => json!({ "request_delete_range": { "key": text(key) } }),
            Operation::DeleteAllUnder(prefix) => {
                json!({ "request_delete_range": { "key": text(prefix), "range_end": end(prefix) } })
            }
        });
        let response = self.call(
            "txn",
            &json!({ "compare": [compare], "success": success.collect::<Value>() }),
        )?;
        Ok(response
            .succeeded
            .then(|| response.header.revision.parse().unwrap_or(0)))
    }

    /// Drops the history before `revision`.
    pub(super) fn compact(&mut self, revision: u64) -> Result<(), DatabaseError> {
        self.call("compaction", &json!({ "revision": revision }))
            .map(drop)
    }

    /// The room of the fullest member that answers. Only its metrics tell a member's quota.
    pub(super) fn space(&self) -> Option<DatabaseSpace> {
        let of_member = |endpoint: &String| {
            let mut response = self.agent.get(format!("{endpoint}/metrics")).call().ok()?;
            let metrics = response.body_mut().read_to_string().ok()?;
            let bytes = |name: &str| {
                let value = metrics.lines().find_map(|it| it.strip_prefix(name))?;
                value.parse::<f64>().ok().map(|it| it as u64)
            };
            let capacity_bytes = bytes("etcd_server_quota_backend_bytes ")?;
            let used_bytes = bytes("etcd_mvcc_db_total_size_in_bytes ")?;
            Some(DatabaseSpace {
                is_etcd: true,
                free_bytes: capacity_bytes.saturating_sub(used_bytes),
                capacity_bytes,
            })
        };
        (self.endpoints.iter().filter_map(of_member)).min_by_key(|it| it.free_bytes)
    }

    fn call(&mut self, method: &str, request: &Value) -> Result<Response, DatabaseError> {
        let post = self
            .agent
            .post(format!("{}/v3/kv/{method}", self.endpoints[self.current]));
        let (status, body) = post
            .content_type("application/json")
            .send(request.to_string())
            .and_then(|it| {
                Ok((
                    it.status(),
                    it.into_body()
                        .into_with_config()
                        .limit(MAX_RESPONSE_BYTES)
                        .read_to_vec()?,
                ))
            })
            .map_err(|error| self.fail(error))?;
        match serde_json::from_slice::<Response>(&body) {
            Ok(response) if status.is_success() => Ok(response),
            Ok(response) if response.message.contains("database space exceeded") => {
                Err(DatabaseError::EtcdFull)
            }
            Ok(response) if response.message.contains("has been compacted") => {
                Err(DatabaseError::Compacted)
            }
            Ok(response) => Err(self.fail(response.message)),
            Err(_) => Err(self.fail(format!(
                "{status}: {:.200}",
                String::from_utf8_lossy(&body).trim()
            ))),
        }
    }

    fn fail(&mut self, reason: impl std::fmt::Display) -> DatabaseError {
        let error = DatabaseError::Etcd(format!("{}: {reason}", self.endpoints[self.current]));
        self.current = (self.current + 1) % self.endpoints.len();
        error
    }
}

fn text(bytes: &[u8]) -> String {
    STANDARD.encode(bytes)
}

/// The first key that is not under `prefix`, which ends in a slash.
fn end(prefix: &[u8]) -> String {
    text(&[&prefix[..prefix.len() - 1], &[b'/' + 1]].concat())
}

fn invalid(reason: impl Into<String>) -> DatabaseError {
    DatabaseError::EtcdConfig(reason.into())
}

fn read(path: &Path) -> Result<Vec<u8>, DatabaseError> {
    std::fs::read(path).map_err(|error| invalid(format!("cannot read {}: {error}", path.display())))
}

fn certificates(path: &Path) -> Result<Vec<Certificate<'static>>, DatabaseError> {
    let pem = read(path)?;
    let only_certificate = |item| {
        if let Ok(PemItem::Certificate(it)) = item {
            Some(it)
        } else {
            None
        }
    };
    let all: Vec<_> = ureq::tls::parse_pem(&pem)
        .filter_map(only_certificate)
        .collect();
    if all.is_empty() {
        Err(invalid(format!(
            "{} holds no certificate in PEM",
            path.display()
        )))
    } else {
        Ok(all)
    }
}

/// ureq panics at its first call on a pair that rustls refuses, so rustls is asked here.
fn identity(chain_file: &Path, key_file: &Path) -> Result<ClientCert, DatabaseError> {
    let no_key = || invalid(format!("{} holds no key in PEM", key_file.display()));
    let chain = certificates(chain_file)?;
    let key = PrivateKey::from_pem(&read(key_file)?).map_err(|_| no_key())?;

    let pair = CertifiedKey::from_der(
        chain.iter().map(|it| it.der().to_vec().into()).collect(),
        PrivateKeyDer::try_from(key.der().to_vec()).map_err(|_| no_key())?,
        &rustls::crypto::aws_lc_rs::default_provider(),
    );
    pair.map_err(|error| {
        invalid(format!(
            "cannot use {} with {}: {error}; the first certificate must be that key's, and of X.509 version 3, \
             which OpenSSL makes only if it is given an extension",
            chain_file.display(),
            key_file.display()
        ))
    })?;
    Ok(ClientCert::new_with_certs(&chain, key))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_is_taken_only_with_its_own_key() {
        let directory = tempfile::tempdir().unwrap();
        let [own, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed([]).unwrap());
        let is_taken = |chain: String| {
            let [chain_file, key_file] = ["chain", "key"].map(|it| directory.path().join(it));
            std::fs::write(&chain_file, chain).unwrap();
            std::fs::write(&key_file, own.signing_key.serialize_pem()).unwrap();
            identity(&chain_file, &key_file).is_ok()
        };
        assert!(is_taken(own.cert.pem() + &other.cert.pem()));
        assert!(!is_taken(other.cert.pem()) && !is_taken(other.cert.pem() + &own.cert.pem()));
    }
}
