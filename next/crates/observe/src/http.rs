//! A read-only HTTP server on a thread of its own.
//!
//! Whoever connects may be hostile, like any other peer. So the number of connections, their rate,
//! their lifetime and the size of a request are all bounded.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::Full;
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::{HeaderMap, Uri};
pub use hyper::{StatusCode, header};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle as Task;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// The oldest connection is dropped for a new one, so connections that send nothing keep nobody
/// out. A steady flood of them can.
const MAX_CONNECTIONS: usize = 32;
const MAX_HEAD_BYTES: usize = 32 << 10;
/// A connection carries one request, and has this long for it.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(15);
/// The pause after each connection, which keeps a flood of them to a small part of one core.
const ACCEPT_PAUSE: Duration = Duration::from_millis(2);
/// How often, and for how long, the handler is called again while it has no response.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

/// A GET or a HEAD.
pub struct Request {
    /// The path and query.
    pub uri: Uri,
    /// The request's headers.
    pub headers: HeaderMap,
    /// When the request arrived.
    pub asked_at: Instant,
}

/// A response, with all of its body.
pub type Response = hyper::Response<Full<Bytes>>;

/// Responds to a request, or returns `None` to be called again in a moment.
type Handler = Arc<dyn Fn(&Request) -> Option<Response> + Send + Sync>;

/// The server could not listen at its address.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot listen on {address}: {cause}\n\
     hint: stop the process that uses this port, or change `{setting}`"
)]
pub struct Error {
    setting: &'static str,
    address: SocketAddr,
    cause: io::Error,
}

/// A running HTTP server. Dropping it closes the port.
pub struct Server {
    address: SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    /// Listens at `address`, which came from the setting of that name. `handler` may return `None`
    /// to be called again in a moment.
    pub fn start(
        setting: &'static str,
        address: SocketAddr,
        tls: Option<Arc<rustls::ServerConfig>>,
        handler: impl Fn(&Request) -> Option<Response> + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let start = || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?;
            let listener = std::net::TcpListener::bind(address)?;
            listener.set_nonblocking(true)?;
            let address = listener.local_addr()?;
            let listener = {
                let _inside = runtime.enter();
                TcpListener::from_std(listener)?
            };
            runtime.spawn(accept(
                listener,
                tls.map(TlsAcceptor::from),
                Arc::new(handler),
            ));
            let (stop, stopped) = oneshot::channel();
            let thread = thread::Builder::new()
                .name(setting.into())
                .spawn(move || _ = runtime.block_on(stopped))?;
            Ok(Self {
                address,
                running: Some((stop, thread)),
            })
        };
        start().map_err(|cause| Error {
            setting,
            address,
            cause,
        })
    }

    /// The address at which the server listens, with the port filled in.
    pub fn address(&self) -> SocketAddr {
        self.address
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

async fn accept(listener: TcpListener, tls: Option<TlsAcceptor>, handler: Handler) {
    let mut connections = VecDeque::<Task<_>>::new();
    loop {
        if let Ok((stream, _)) = listener.accept().await {
            connections.retain(|connection| !connection.is_finished());
            connections.push_back(tokio::spawn(timeout(
                CONNECTION_TIMEOUT,
                serve_connection(stream, tls.clone(), handler.clone()),
            )));
            if connections.len() > MAX_CONNECTIONS {
                connections.pop_front().inspect(|oldest| oldest.abort());
            }
        }
        sleep(ACCEPT_PAUSE).await;
    }
}

async fn serve_connection(stream: TcpStream, tls: Option<TlsAcceptor>, handler: Handler) {
    let Some(tls) = tls else {
        return serve_http(stream, handler).await;
    };
    if let Ok(stream) = tls.accept(stream).await {
        serve_http(stream, handler).await;
    }
}

async fn serve_http(stream: impl AsyncRead + AsyncWrite + Unpin, handler: Handler) {
    let service = hyper::service::service_fn(|request| respond(request.into_parts().0, &handler));
    let mut builder = http1::Builder::new();
    builder
        .keep_alive(false)
        .half_close(true)
        .max_buf_size(MAX_HEAD_BYTES);
    let _ = builder
        .serve_connection(TokioIo::new(stream), service)
        .await;
}

async fn respond(
    Parts {
        method,
        uri,
        headers,
        ..
    }: Parts,
    handler: &Handler,
) -> Result<Response, Infallible> {
    if !matches!(method.as_str(), "GET" | "HEAD") {
        return Ok(refusal(
            StatusCode::METHOD_NOT_ALLOWED,
            "nothing can be changed here",
        ));
    }
    let request = Request {
        uri,
        headers,
        asked_at: Instant::now(),
    };
    while request.asked_at.elapsed() < RESPONSE_TIMEOUT {
        match handler(&request) {
            Some(response) => return Ok(response),
            None => sleep(RETRY_INTERVAL).await,
        }
    }
    Ok(refusal(
        StatusCode::SERVICE_UNAVAILABLE,
        "the node is too busy to answer",
    ))
}

/// A response with this body. Its headers forbid a browser to load anything for it from elsewhere,
/// or to run an inline script.
pub fn content(kind: &'static str, body: impl Into<Bytes>) -> Response {
    let response = hyper::Response::builder()
        .header(header::CONTENT_TYPE, kind)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(
            header::CONTENT_SECURITY_POLICY,
            "default-src 'self'; base-uri 'none'; frame-ancestors 'none'",
        );
    response
        .body(Full::new(body.into()))
        .expect("the headers are valid")
}

/// An error response, with the reason as its body.
pub fn refusal(status: StatusCode, why: &str) -> Response {
    let mut response = content("text/plain; charset=utf-8", format!("{why}\n"));
    *response.status_mut() = status;
    response
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use super::*;

    fn exchange(server: &Server, request: &[u8]) -> String {
        let mut stream = TcpStream::connect(server.address()).unwrap();
        let mut response = Vec::new();
        // A server that has had enough resets the connection.
        let _ = stream
            .write_all(request)
            .and_then(|()| stream.read_to_end(&mut response));
        String::from_utf8(response).unwrap()
    }

    #[test]
    fn idlers_garbage_and_endless_heads_keep_nobody_out() {
        let handler = |_: &Request| Some(content("text/plain", "hello"));
        let server = Server::start("test", ([127, 0, 0, 1], 0).into(), None, handler).unwrap();
        let idlers: Vec<_> = (0..3 * MAX_CONNECTIONS)
            .map(|_| TcpStream::connect(server.address()).unwrap())
            .collect();
        let endless = format!(
            "GET / HTTP/1.1\r\nX: {}\r\n\r\n",
            "x".repeat(4 * MAX_HEAD_BYTES)
        );
        for bad in [
            &b"\xff\xff\r\n\r\n"[..],
            b"POST / HTTP/1.1\r\n\r\n",
            endless.as_bytes(),
        ] {
            assert!(!exchange(&server, bad).contains("hello"));
        }
        assert!(exchange(&server, b"GET / HTTP/1.1\r\n\r\n").ends_with("hello"));
        let is_open = |mut idler: &TcpStream| {
            idler.set_nonblocking(true).is_ok() && idler.read(&mut [0]).is_err()
        };
        assert!(idlers.iter().filter(|idler| is_open(idler)).count() <= MAX_CONNECTIONS);
    }
}
