//! The rustls configurations for links between nodes: TLS 1.3 with AES-128-GCM, raw Ed25519 keys on
//! both sides, and no resumption.
//!
//! A node's key is its identity, and the manager's records say which key belongs to whom. So there
//! are no certificates, names or expiry dates to check. Each side only proves that it owns the key
//! that it presents.

use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs as provider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, ServerConfig,
    SignatureScheme,
};
use stonework_base::{NodeKey, PublicKey};

use crate::Error;

/// The DER that comes before the 32 bytes of an Ed25519 public key, and of a private one (RFC
/// 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![provider::kx_group::X25519],
        ..provider::default_provider()
    })
});

/// For dialling a node that must show the key `peer`.
pub fn client_config(key: &NodeKey, peer: &PublicKey, protocol: &str) -> Arc<ClientConfig> {
    Identity::new(key).client_config(peer, &[protocol])
}

/// For accepting the owner of any key. Call [`peer_key`] after the handshake.
pub fn server_config(key: &NodeKey, protocol: &str) -> Arc<ServerConfig> {
    Identity::new(key).server_config(&[protocol])
}

/// The name to give rustls when dialling. It is neither sent nor checked: the key is the name.
pub fn server_name() -> ServerName<'static> {
    Ipv4Addr::UNSPECIFIED.into()
}

/// The key of the other end of a finished handshake. Fails if that end named no protocol.
pub fn peer_key(session: &CommonState) -> Result<PublicKey, Error> {
    session.alpn_protocol().ok_or(Error::WrongProtocol)?;
    let presented = session
        .peer_certificates()
        .and_then(<[_]>::first)
        .ok_or(rustls::Error::NoCertificatesPresented)?;
    Ok(parse_key(presented)?)
}

/// The number at the end of a protocol's name, such as `stonework-data/11`.
pub(crate) fn format_of(protocol: &[u8]) -> Option<u8> {
    let (_, format) = str::from_utf8(protocol).ok()?.rsplit_once('/')?;
    format.parse().ok()
}

fn parse_key(presented: &[u8]) -> Result<PublicKey, rustls::Error> {
    let key = presented
        .strip_prefix(PUBLIC_PREFIX)
        .and_then(|key| key.try_into().ok());
    key.map(PublicKey)
        .ok_or(CertificateError::BadEncoding.into())
}

/// A node's key, as rustls wants it.
pub(crate) struct Identity(Arc<CertifiedKey>);

impl Identity {
    pub(crate) fn new(key: &NodeKey) -> Self {
        let private = PrivatePkcs8KeyDer::from([PRIVATE_PREFIX, &key.seed()].concat());
        let signer =
            provider::sign::any_eddsa_type(&private).expect("any 32 bytes are an Ed25519 key");
        Self(Arc::new(CertifiedKey::new(
            vec![[PUBLIC_PREFIX, &key.public().0].concat().into()],
            signer,
        )))
    }

    #[cfg(test)]
    pub(crate) fn impostor(key: &NodeKey, claimed: &PublicKey) -> Self {
        let presented = vec![[PUBLIC_PREFIX, &claimed.0].concat().into()];
        Self(Arc::new(CertifiedKey::new(
            presented,
            Self::new(key).0.key.clone(),
        )))
    }

    pub(crate) fn client_config(&self, peer: &PublicKey, protocols: &[&str]) -> Arc<ClientConfig> {
        let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 suite")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Pinned(*peer)))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                self.0.clone(),
            )));
        config.alpn_protocols = protocols.iter().map(|&it| it.into()).collect();
        config.resumption = Resumption::disabled();
        config.enable_secret_extraction = true;
        Arc::new(config)
    }

    pub(crate) fn server_config(&self, protocols: &[&str]) -> Arc<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 suite")
            .with_client_cert_verifier(Arc::new(AnyKey))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(
                self.0.clone(),
            )));
        config.alpn_protocols = protocols.iter().map(|&it| it.into()).collect();
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config.enable_secret_extraction = true;
        Arc::new(config)
    }
}

/// The part that both verifiers share: the peer must sign the handshake with the key that it shows.
macro_rules! demand_proof_of_key {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            let key = SubjectPublicKeyInfoDer::from(presented.as_ref());
            verify_tls13_signature_with_raw_key(
                message,
                &key,
                signature,
                &PROVIDER.signature_verification_algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct Pinned(PublicKey);

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if parse_key(presented)? == self.0 {
            Ok(ServerCertVerified::assertion())
        } else {
            Err(CertificateError::ApplicationVerificationFailure.into())
        }
    }

    demand_proof_of_key!();
}

#[derive(Debug)]
struct AnyKey;

impl ClientCertVerifier for AnyKey {
    fn root_hint_subjects(&self) -> &[rustls::DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        parse_key(presented).map(|_| ClientCertVerified::assertion())
    }

    demand_proof_of_key!();
}
