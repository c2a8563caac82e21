//! A real S3 server, which is SeaweedFS, with one bucket.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::{Run, TestCluster, eventually, tool};

/// SeaweedFS also listens on 127.0.0.1 and on sockets that it names by their ports, so each server needs
/// ports of its own. It takes those 10,000 higher too.
const FIRST_PORT: u32 = 21000;
static SERVERS: AtomicU32 = AtomicU32::new(0);

pub struct S3 {
    pub endpoint: String,
}

impl S3 {
    /// The server is the node `s3` of the cluster, and ends with that.
    pub fn up(cluster: &TestCluster) -> Self {
        let port = FIRST_PORT + std::process::id() % 100 * 16 + SERVERS.fetch_add(4, Relaxed);
        let directory = cluster.path("s3");
        fs::create_dir(&directory).unwrap();

        let mut weed = Command::new(std::env::var_os("STONEWORK_WEED").unwrap_or("weed".into()));
        weed.current_dir(&directory).args(
            "server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.peers=none -master.telemetry=false \
             -master.volumeSizeLimitMB=256 -volume.max=100 -volume.minFreeSpace=0 -s3 -s3.port.iceberg=0"
                .split_whitespace(),
        );
        for (part, port) in ["s3", "filer", "volume", "master"].into_iter().zip(port..) {
            weed.arg(format!("-{part}.port={port}"));
        }
        weed.env("AWS_ACCESS_KEY_ID", "id")
            .env("AWS_SECRET_ACCESS_KEY", "key");
        cluster.spawn("s3", weed).unwrap();

        let s3 = Self {
            endpoint: format!("http://127.0.0.1:{port}"),
        };
        eventually("the bucket takes an object", || {
            let _ = s3.curl("PUT", "").output();
            let mut put = s3.curl("PUT", "/probe");
            put.args(["--data", "x"]).output().unwrap().status.success()
        });
        s3
    }

    pub fn curl(&self, method: &str, path: &str) -> Command {
        let mut curl = tool("curl");
        curl.args([
            "-sS",
            "--fail",
            "--noproxy",
            "*",
            "-X",
            method,
            "--user",
            "id:key",
        ]);
        curl.args(["--aws-sigv4", "aws:amz:us-east-1:s3"]);
        curl.args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
        curl.arg(format!("{}/bucket{path}", self.endpoint));
        curl
    }

    /// The names of the objects that have these words in them.
    pub fn objects(&self, words: &str) -> Vec<String> {
        let listing = self.curl("GET", "").succeeds();
        let names = listing.split("<Key>").skip(1);
        let names = names.filter_map(|it| Some(it.split_once('<')?.0));
        names
            .filter(|it| it.contains(words))
            .map(Into::into)
            .collect()
    }
}
