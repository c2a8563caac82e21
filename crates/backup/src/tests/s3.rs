//! An honest S3 service in memory, for the real client.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use http::{Method, StatusCode};
use http_body_util::BodyExt;
use object_store::client::{HttpError, HttpRequest, HttpResponse, HttpService};
use percent_encoding::percent_decode_str;

const PAGE_ENTRIES: usize = 12;

#[derive(Clone, Debug)]
pub struct Request {
    pub method: Method,
    /// The object's name below the prefix, or that of the listed directory.
    pub name: String,
    pub query: BTreeMap<String, String>,
    pub body: Bytes,
}

pub type Reply = (StatusCode, Bytes);

impl Request {
    pub fn is_listing(&self) -> bool {
        self.query.contains_key("list-type")
    }
}

/// A service whose replies a closure gives.
pub struct Served<F>(pub F);

impl<F> std::fmt::Debug for Served<F> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Served")
    }
}

#[async_trait]
impl<F: Fn(Request) -> Reply + Send + Sync + 'static> HttpService for Served<F> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = request.into_parts();
        let pairs = head.uri.query().unwrap_or_default().split('&');
        let decode = |it| percent_decode_str(it).decode_utf8_lossy().into_owned();
        let pairs = pairs.filter_map(|it| it.split_once('='));
        let query =
            BTreeMap::from_iter(pairs.map(|(name, value)| (name.to_owned(), decode(value))));
        let path = query.get("prefix").map_or(head.uri.path(), |it| it);
        let (status, body) = self.0(Request {
            method: head.method,
            name: path.split_once("site/").unwrap().1.into(),
            body: body.collect().await?.to_bytes(),
            query,
        });
        let reply = http::Response::builder().status(status).header("etag", "a");
        Ok(reply.body(body.into()).unwrap())
    }
}

#[derive(Clone, Default)]
pub struct S3(pub Arc<Mutex<BTreeMap<String, Bytes>>>);

impl S3 {
    pub fn serve(&self, request: &Request) -> Reply {
        let mut objects = self.0.lock().unwrap();
        let name = request.name.clone();
        let body = match request.method {
            Method::PUT => objects
                .insert(name, request.body.clone())
                .map_or(Bytes::new(), |_| Bytes::new()),
            Method::DELETE => objects.remove(&name).map_or(Bytes::new(), |_| Bytes::new()),
            _ if request.is_listing() => page(&objects, request).into(),
            _ => match objects.get(&name) {
                Some(object) => object.clone(),
                None => return (StatusCode::NOT_FOUND, Bytes::new()),
            },
        };
        (StatusCode::OK, body)
    }
}

/// Each entry has a line.
fn page(objects: &BTreeMap<String, Bytes>, request: &Request) -> String {
    let (prefix, after) = (&request.name, request.query.get("continuation-token"));
    let cut = |name: &String| match name[prefix.len()..].find('/') {
        Some(end) if request.query.contains_key("delimiter") => {
            name[..=prefix.len() + end].to_owned()
        }
        _ => name.clone(),
    };
    let names = BTreeSet::from_iter(objects.keys().filter(|it| it.starts_with(prefix)).map(cut));
    let names = Vec::from_iter(names.iter().filter(|it| Some(*it) > after));

    let mut page = String::from("<ListBucketResult>\n");
    for name in names.iter().take(PAGE_ENTRIES) {
        page += &match objects.get(*name) {
            Some(object) => entry(name, object.len()),
            None => format!("<CommonPrefixes><Prefix>site/{name}</Prefix></CommonPrefixes>\n"),
        };
    }
    if names.len() > PAGE_ENTRIES {
        page += &more_after(names[PAGE_ENTRIES - 1]);
    }
    page + "</ListBucketResult>"
}

pub fn entry(name: &str, size_bytes: usize) -> String {
    let time = "<LastModified>1970-01-01T00:00:00Z</LastModified>";
    format!("<Contents><Key>site/{name}</Key><Size>{size_bytes}</Size>{time}</Contents>\n")
}

pub fn more_after(name: &str) -> String {
    format!(
        "<IsTruncated>true</IsTruncated><NextContinuationToken>{name}</NextContinuationToken>\n"
    )
}
