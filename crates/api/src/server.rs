//! HTTPS on a thread of its own.
//!
//! Whoever connects may be hostile, with or without a token. So the number of connections is bounded,
//! and so are the memory and the time of each. A new connection is never refused, since idle ones could
//! then keep everybody out. It displaces the oldest connection of whichever token has most, and all the
//! connections that have shown no valid token count as one token's.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::task::Waker;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use serde::{Deserialize, Serialize};
use stonework_control::BearerRequest;
use stonework_net::pem;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::queue::{LANES, Owner, Queue, Receiver, Responder, STEP_TIMEOUT};
use crate::routes;

const MAX_CONNECTIONS: usize = 512;
const MAX_HEAD_BYTES: usize = 16 << 10;
/// For the whole head of the next request. It is longer than the minute for which proxies usually keep
/// an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// A connection takes no further request after this long, and is cut after twice as long.
const LIFETIME: Duration = Duration::from_secs(300);
/// Certificates are renewed in place, so a new connection gets one that was read at most so long ago.
const REREAD_INTERVAL: Duration = Duration::from_secs(5);

/// The `[api]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    /// Where to serve the API.
    pub listen: SocketAddr,
    /// The certificate and any intermediates, as PEM.
    pub certificate_file: PathBuf,
    /// Its private key, as PEM.
    pub key_file: PathBuf,
}

impl ApiConfig {
    /// Reads the certificate and its key.
    pub fn tls(&self) -> Result<TlsAcceptor, StartError> {
        Ok(pem::server_config(&self.certificate_file, &self.key_file, None)?.into())
    }
}

/// Why the API cannot be served.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The port cannot be had.
    #[error(
        "cannot serve the API on {0}: {1}\n\
         hint: stop the process that has the port, or change `listen` under [api]"
    )]
    Listen(SocketAddr, io::Error),
    /// The certificate or its key is no good.
    #[error("{0}\nhint: under [api], give a certificate and its key, each as PEM")]
    Tls(pem::Unusable),
}

impl From<pem::Unusable> for StartError {
    fn from(error: pem::Unusable) -> Self {
        Self::Tls(error)
    }
}

/// A running API. Dropping it closes the port.
pub struct Server {
    calls: Receiver,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    /// Listens. `waker` is woken whenever there is a call to [poll](Self::poll_call).
    pub fn start(config: &ApiConfig, waker: Waker) -> Result<Self, StartError> {
        let tls = config.tls()?;
        let (queue, calls) = Queue::new(waker);
        let start = || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?;
            let listener = runtime.block_on(TcpListener::bind(config.listen))?;
            let url = format!("https://{}/v1", listener.local_addr()?);
            tracing::info!(url, "serving the API");

            runtime.spawn(accept(listener, config.clone(), tls, routes::router(queue)));
            let (stop, stopped) = oneshot::channel();
            let thread = thread::Builder::new().name("api".into());
            Ok((stop, thread.spawn(move || _ = runtime.block_on(stopped))?))
        };
        let running = Some(start().map_err(|error| StartError::Listen(config.listen, error))?);
        Ok(Self { calls, running })
    }

    /// The next call whose caller still waits. It never blocks.
    pub fn poll_call(&mut self) -> Option<(BearerRequest, Responder)> {
        self.calls.poll()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

async fn accept(listener: TcpListener, config: ApiConfig, mut tls: TlsAcceptor, router: Router) {
    let mut connections = VecDeque::new();
    let mut read_at = Instant::now();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // The process may be out of descriptors.
            sleep(Duration::from_millis(50)).await;
            continue;
        };
        if read_at.elapsed() > REREAD_INTERVAL {
            read_at = Instant::now();
            match config.tls() {
                Ok(renewed) => tls = renewed,
                Err(error) => tracing::warn!("the API keeps its last certificate: {error}"),
            }
        }

        make_room(&mut connections);
        let owner = Owner::nobody();
        let task = tokio::spawn(serve(stream, tls.clone(), router.clone(), owner.clone()));
        connections.push_back((task.abort_handle(), owner));
        // A flood of new connections must not starve the others.
        tokio::task::yield_now().await;
    }
}

fn make_room(connections: &mut VecDeque<(AbortHandle, Owner)>) {
    connections.retain(|(task, _)| !task.is_finished());
    if connections.len() < MAX_CONNECTIONS {
        return;
    }
    let mut counts = [0; LANES + 1];
    connections.iter().for_each(|it| counts[it.1.get()] += 1);
    let newest_first = (0..connections.len()).rev();
    let displaced = newest_first.max_by_key(|&index| counts[connections[index].1.get()]);
    if let Some((task, _)) = displaced.and_then(|index| connections.remove(index)) {
        task.abort();
    }
}

async fn serve(stream: TcpStream, tls: TlsAcceptor, router: Router, owner: Owner) {
    let _ = stream.set_nodelay(true);
    let Ok(Ok(stream)) = timeout(STEP_TIMEOUT, tls.accept(stream)).await else {
        return;
    };
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(owner.clone());
        router.call(request)
    });

    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HEAD_BYTES);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    if timeout(LIFETIME, connection.as_mut()).await.is_err() {
        connection.as_mut().graceful_shutdown();
        let _ = timeout(LIFETIME, connection).await;
    }
}
