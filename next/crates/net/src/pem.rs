//! TLS with an operator's certificates, for NBD clients and browsers. Between nodes, keys are raw:
//! see [`tls`](crate::tls).

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};

/// A certificate or a key that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {path} for TLS: {reason}")]
pub struct Unusable {
    path: PathBuf,
    reason: String,
}

/// Shows the chain in `certificate_file`. With `client_ca_file`, a client must show a certificate
/// from one of its authorities.
pub fn server_config(
    certificate_file: &Path,
    key_file: &Path,
    client_ca_file: Option<&Path>,
) -> Result<Arc<ServerConfig>, Unusable> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier = match client_ca_file {
        None => WebPkiClientVerifier::no_client_auth(),
        Some(path) => {
            let mut roots = RootCertStore::empty();
            certificates(path)?
                .into_iter()
                .try_for_each(|root| roots.add(root))
                .map_err(unusable(path))?;
            let builder =
                WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
            builder.build().map_err(unusable(path))?
        }
    };
    let chain = certificates(certificate_file)?;
    let key = PrivateKeyDer::from_pem_file(key_file).map_err(unusable(key_file))?;
    ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .and_then(|builder| {
            builder
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain, key)
        })
        .map(Arc::new)
        .map_err(unusable(certificate_file))
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Unusable> {
    let all: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(unusable(path))?;
    if all.is_empty() {
        Err(unusable(path)("it holds no certificate"))
    } else {
        Ok(all)
    }
}

fn unusable<E: Display>(path: &Path) -> impl FnOnce(E) -> Unusable {
    move |reason| Unusable {
        path: path.into(),
        reason: reason.to_string(),
    }
}
