//! Carries the S3 client's requests, and stands between that client and the bucket's replies.
//!
//! **Problem.** The client believes a reply's length, and takes any XML for the last page of a listing. It can also
//! only limit a request's whole time, which a piece on a slow link passes though nothing is wrong.
//!
//! **Rules.** The client gets each reply whole, and cut to the length that a true one can have. A request fails
//! only once nothing of it has moved for a while.

use std::convert::Infallible;
use std::error::Error;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use http::header::CONTENT_LENGTH;
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use tokio::time::timeout;

use crate::names::Part;
use crate::pieces::PIECE_BYTES;
use crate::secret::SEAL_BYTES;

/// Time enough for the kernel to empty a socket's buffer into a slow link.
const MAX_SILENCE: Duration = Duration::from_secs(150);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// A body is handed over in such parts, each of which shows that the request moves.
const CHUNK_BYTES: usize = 64 << 10;

/// A page has 1,000 names of at most 1,024 bytes.
const MAX_PAGE_BYTES: usize = 2 << 20;
const MAX_MANIFEST_BYTES: usize = 4096;
const MAX_COMPLAINT_BYTES: usize = 1024;

/// Every request is the same if it is made twice, so the client may repeat any.
fn failure(why: impl Into<Box<dyn Error + Send + Sync>>) -> HttpError {
    HttpError::new_boxed(HttpErrorKind::Request, why.into())
}

fn silence() -> HttpError {
    failure("the bucket does not answer")
}

/// HTTP and HTTPS. Plain HTTP shows nothing: objects are sealed, and requests are signed.
#[derive(Debug)]
pub(crate) struct Network {
    client: reqwest::Client,
    max_silence: Duration,
}

impl Network {
    /// `authorities` are certificates to trust beside the system's, as PEM.
    pub(crate) fn new(authorities: &[u8]) -> crate::Result<Self> {
        let authorities = reqwest::Certificate::from_pem_bundle(authorities)?;
        Self::with(
            reqwest::Client::builder().tls_certs_merge(authorities),
            MAX_SILENCE,
        )
    }

    pub(crate) fn with(
        client: reqwest::ClientBuilder,
        max_silence: Duration,
    ) -> crate::Result<Self> {
        let client = client.user_agent("stonework").http1_only();
        let client = client.connect_timeout(CONNECT_TIMEOUT).build()?;
        Ok(Self {
            client,
            max_silence,
        })
    }
}

#[async_trait]
impl HttpService for Network {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = request.into_parts();
        let (body, has_moved) = (
            body.collect().await?.to_bytes(),
            Arc::<AtomicBool>::default(),
        );
        let moved = has_moved.clone();
        let body = match body.is_empty() {
            true => body.into(),
            false => reqwest::Body::wrap_stream(
                stream::iter((0..body.len()).step_by(CHUNK_BYTES)).map(move |start| {
                    moved.store(true, Relaxed);
                    Ok::<_, Infallible>(body.slice(start..body.len().min(start + CHUNK_BYTES)))
                }),
            ),
        };

        let request = self.client.request(head.method, head.uri.to_string());
        let mut reply = pin!(request.headers(head.headers).body(body).send());
        let reply = loop {
            match timeout(self.max_silence, &mut reply).await {
                Ok(reply) => break reply.map_err(|it| failure(it.without_url()))?,
                Err(_) if has_moved.swap(false, Relaxed) => {}
                Err(_) => return Err(silence()),
            }
        };
        Ok(http::Response::from(reply).map(|it| HttpResponseBody::new(it.map_err(failure))))
    }
}

/// Bounds and checks the replies of another service.
#[derive(Clone, Debug)]
pub(crate) struct Guard(pub(crate) HttpClient);

impl HttpConnector for Guard {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Guard {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = (request.uri().query()).is_some_and(|it| it.contains("list-type="));
        let name = request.uri().path().rsplit('/').next();
        let is_piece = matches!(name.and_then(Part::parse), Some(Part::Piece(_)));

        let (mut head, body) = self.0.execute(request).await?.into_parts();
        let max_bytes = match head.status.is_success() {
            false => MAX_COMPLAINT_BYTES,
            true if is_listing => MAX_PAGE_BYTES,
            true if is_piece => PIECE_BYTES + SEAL_BYTES,
            true => MAX_MANIFEST_BYTES,
        };
        let announced = (head.headers.get(CONTENT_LENGTH)).and_then(|it| it.to_str().ok());
        let announced = announced.and_then(|it| it.parse().ok()).unwrap_or(0);

        // One byte more than any true reply has keeps a longer one from passing for that.
        let limit = max_bytes + 1;
        let (mut bytes, mut chunks) = (
            Vec::with_capacity(limit.min(announced)),
            body.bytes_stream(),
        );
        while bytes.len() < limit
            && let Some(chunk) =
                (timeout(MAX_SILENCE, chunks.next()).await).map_err(|_| silence())?
        {
            let chunk = chunk?;
            bytes.extend(&chunk[..chunk.len().min(limit - bytes.len())]);
        }

        if !head.status.is_success() {
            // The bucket's words end up in logs and on terminals.
            bytes.retain(|it: &u8| it.is_ascii_graphic() || *it == b' ');
        } else if is_listing && !is_whole_page(&String::from_utf8_lossy(&bytes)) {
            return Err(failure("the bucket's listing is cut short"));
        }
        head.headers.insert(CONTENT_LENGTH, bytes.len().into());
        Ok(HttpResponse::from_parts(head, Bytes::from(bytes).into()))
    }
}

fn is_whole_page(page: &str) -> bool {
    page.trim_end().ends_with("ListBucketResult>")
        && (!page.contains("IsTruncated>true") || page.contains("NextContinuationToken>"))
}
