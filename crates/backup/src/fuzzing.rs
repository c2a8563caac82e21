//! Plays the commands against a bucket whose replies a fuzzer chooses, through the real S3 client.

use std::collections::VecDeque;
use std::io::Read;
use std::sync::{Arc, LazyLock, Mutex};

use async_trait::async_trait;
use http::{HeaderName, HeaderValue, StatusCode};
use object_store::client::{HttpError, HttpRequest, HttpResponse, HttpService};
use tokio::runtime::Runtime;

use crate::{BackupId, Bucket, Disk, Manifest, Repository, Retention, Secret, names, repository};

/// Parts one reply from the next in an input. A reply is a status, lines of headers, an empty line and a body.
const SEPARATOR: &str = "\n~~\n";
const NAME: &str = "web";

static RUNTIME: LazyLock<Arc<Runtime>> =
    LazyLock::new(|| repository::runtime().expect("threads can be started"));

/// The sealed objects are true ones, so that a command gets as far as its deletions. All else is the fuzzer's.
#[derive(Debug)]
struct Replies(Mutex<VecDeque<String>>);

fn secret() -> Secret {
    "07".repeat(32).parse().expect("it has 64 digits")
}

fn manifest(id: BackupId) -> Manifest {
    let disk = Disk {
        name: NAME.into(),
        cluster: [0; 32],
        id: 1,
        size_bytes: 4096,
        block_bytes: 4096,
        taken_at_seconds: id.number,
        snapshot: [0; 32],
    };
    Manifest {
        id,
        parent: None,
        disk,
        stream_bytes: 2,
    }
}

#[async_trait]
impl HttpService for Replies {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let name = request.uri().path().trim_start_matches("/bucket/site/");
        let id = name.split('/').nth(2).and_then(|it| it.parse().ok());
        let reply = self.0.lock().expect("nothing panics").pop_front();
        let reply = reply.unwrap_or("404".into());
        let (head, body) = reply.split_once("\n\n").unwrap_or((&reply, ""));

        let body = match body {
            "sealed" => secret().seal(name, id.map_or(Vec::new(), |it| manifest(it).to_bytes())),
            text => text.into(),
        };
        let (mut response, mut lines) = (HttpResponse::new(body.into()), head.lines());
        let status = lines.next().and_then(|it| it.parse().ok());
        *response.status_mut() = status.unwrap_or(StatusCode::OK);
        for (name, value) in lines.filter_map(|it| it.split_once(": ")) {
            if let (Ok(name), Ok(value)) =
                (name.parse::<HeaderName>(), HeaderValue::from_str(value))
            {
                response.headers_mut().insert(name, value);
            }
        }
        Ok(response)
    }
}

/// Reads, prunes, backs up and deletes. Any of that may fail, and none may panic.
pub fn run(input: &[u8]) {
    let input = String::from_utf8_lossy(input);
    let replies = ["200\n\nsealed"].into_iter().chain(input.split(SEPARATOR));
    let replies = Replies(Mutex::new(replies.map(Into::into).collect()));
    let bucket = Bucket::served_by(replies, "http://127.0.0.1:1", secret());
    let repository = Repository::open_on(bucket, RUNTIME.clone()).expect("the marker is true");

    let Ok(series) = repository.series(NAME) else {
        return;
    };
    let _ = repository.prune(&series, Retention::default(), u64::MAX);
    if let Some(backup) = series.backups().next_back() {
        let _ = repository
            .read(&series, backup)
            .read_to_end(&mut Vec::new());
    }
    if let Ok(upload) = repository.begin(series.clone(), ([0; 32], 1), None) {
        let disk = manifest(upload.id).disk;
        let _ = repository.finish(upload, disk, series.base().is_none());
    }
    let _ = repository.delete(series.everything());
    let _ = repository.all_series();
}

/// The replies to a pruning that deletes the first of two back-ups.
pub fn seed() -> Vec<u8> {
    let key = secret().hide(NAME);
    let ids = [1, 2].map(|number| BackupId { number, nonce: 3 });
    let page = |names: [String; 2]| {
        let entries = names.map(|it| {
            let time = "<LastModified>2027-01-01T00:00:00Z</LastModified>";
            format!("<Contents><Key>site/{it}</Key><Size>30</Size>{time}</Contents>")
        });
        format!(
            "200\n\n<ListBucketResult>{}</ListBucketResult>",
            entries.concat()
        )
    };
    let pieces = page(ids.map(|it| names::part(&key, it, names::Part::Piece(0))));
    let manifests = page(ids.map(|it| names::manifest(&key, it)));
    let more = "200\n\n<ListBucketResult><IsTruncated>true</IsTruncated>\
                <NextContinuationToken>a</NextContinuationToken></ListBucketResult>";
    let object = "200\ncontent-length: 18446744073709551615\netag: a\ncontent-range: bytes 0-9/9\n\
                  last-modified: Fri, 01 Jan 2027 00:00:00 GMT\n\nsealed";
    let refusal = "403\n\n<Error><Code>AccessDenied</Code></Error>";

    let series = [more, &pieces, &manifests, object, object, object, object];
    let deletion = ["204", &pieces, "204", "204", refusal, object];
    let replies = [&series[..], &["200\netag: a"], &series, &deletion].concat();
    replies.join(SEPARATOR).into()
}
