//! The URI of each attachment, which the gateway tells the manager and `volume attach` prints. The
//! URI contains the attachment's capability, and so is a secret.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use stonework_control::{Attachment, ManagerAddress};

use crate::Config;
use crate::sockets::Sockets;

const ESCAPED_IN_PATHS: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'/')
    .remove(b'.')
    .remove(b'-')
    .remove(b'_');

/// A client that adds this to the export's name says that its guest ends with its process.
pub(crate) const GUEST_SUFFIX: &str = "-guest";

/// The URI of a shared attachment for a process that is its own guest, as a QEMU is. If that is shut out,
/// another process may take its place.
pub fn guest_uri(uri: &str) -> String {
    let (start, query) = uri.split_at(uri.find('?').unwrap_or(uri.len()));
    format!("{start}{GUEST_SUFFIX}{query}")
}

/// What a gateway that requires TLS tells its clients of that.
pub(crate) struct RequiredTls {
    /// A name in its certificate. QEMU insists on checking one, and a Unix socket has none of its own.
    hostname: Option<String>,
}

impl RequiredTls {
    pub fn of(config: &Config) -> Option<Self> {
        let tls = config.tls.as_ref().filter(|_| config.requires_tls())?;
        let hostname = || {
            let der = CertificateDer::from_pem_file(&tls.certificate_file).ok()?;
            let certificate = webpki::EndEntityCert::try_from(&der).ok()?;
            let name = certificate.valid_dns_names().next();
            let own = [config.manager.facing_ip(), Some(Ipv4Addr::LOCALHOST.into())];
            let is_named = |&ip: &IpAddr| {
                certificate
                    .verify_is_valid_for_subject_name(&ip.into())
                    .is_ok()
            };
            let address = || own.into_iter().flatten().find(is_named);
            (name.map(|it| it.replace('*', "nbd"))).or_else(|| Some(address()?.to_string()))
        };
        Some(Self {
            hostname: hostname(),
        })
    }
}

/// Where clients are sent. A gateway that listens in several ways prefers the first of these.
pub(crate) enum Address {
    OwnSocket(Arc<Sockets>),
    Tcp(SocketAddr),
    SharedSocket(PathBuf),
}

impl Address {
    /// Nobody can dial 0.0.0.0, so a gateway that listens everywhere names the address that faces
    /// the manager.
    pub fn tcp(mut bound: SocketAddr, manager: &ManagerAddress) -> Self {
        if bound.ip().is_unspecified() {
            let loopback = if bound.is_ipv4() {
                IpAddr::from(Ipv4Addr::LOCALHOST)
            } else {
                Ipv6Addr::LOCALHOST.into()
            };
            let facing = manager
                .facing_ip()
                .filter(|ip| ip.is_ipv4() || bound.is_ipv6());
            bound.set_ip(facing.unwrap_or(loopback));
        }
        Self::Tcp(bound)
    }

    /// Whether the clients that are sent here may be on other hosts.
    pub fn may_be_remote(&self, behind_proxy: Option<bool>) -> bool {
        match self {
            Self::Tcp(address) => behind_proxy != Some(false) || !address.ip().is_loopback(),
            _ => behind_proxy == Some(true),
        }
    }

    /// The attachment's URI. There is none while the attachment's own socket is missing.
    pub fn uri(&self, listed: &Attachment, tls: Option<&RequiredTls>) -> Option<String> {
        let scheme = if tls.is_some() { "nbds" } else { "nbd" };
        let hostname = tls.and_then(|it| it.hostname.as_ref());
        let hostname = hostname.map_or(String::new(), |it| format!("tls-hostname={it}&"));
        let export = listed.capability.export_name();
        let unix = |path: &Path| {
            format!(
                "{scheme}+unix:///{export}?{hostname}socket={}",
                percent_encode(path.as_os_str().as_bytes(), ESCAPED_IN_PATHS)
            )
        };
        match self {
            Self::OwnSocket(sockets) => sockets.path(listed.id).map(|path| unix(&path)),
            Self::Tcp(address) => Some(format!("{scheme}://{address}/{export}")),
            Self::SharedSocket(path) => Some(unix(path)),
        }
    }
}
