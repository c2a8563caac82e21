//! Chromium, driven over WebDriver.

use std::os::unix::fs::MetadataExt;
use std::process::Command;

use serde_json::{Value, json};
use stonework_dev::Cluster;

use crate::harness::wait_until;

/// It must ask nothing of the network.
const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking \
                     --disable-component-update --disable-sync --no-proxy-server --disable-dev-shm-usage \
                     --remote-debugging-pipe --window-size=1440,1000";

pub fn curl(arguments: &[&str]) -> String {
    let output = Command::new("curl")
        .args(["--silent", "--noproxy", "*", "--max-time", "300"])
        .args(arguments)
        .output();
    String::from_utf8(output.unwrap().stdout).unwrap()
}

fn post(url: &str, body: Value) -> Value {
    let mut answer: Value =
        serde_json::from_str(&curl(&["--json", &body.to_string(), url])).unwrap();
    assert!(answer["value"]["error"].is_null(), "{body}: {answer}");
    answer["value"].take()
}

pub struct Browser {
    session: String,
}

impl Browser {
    /// Its driver is one of the cluster's processes.
    pub fn open(cluster: &Cluster, url: &str) -> Self {
        let mut command = Command::new("chromedriver");
        command.arg("--port=0");
        cluster.spawn("driver", command).unwrap();
        let port = || {
            let log = std::fs::read_to_string(cluster.directory().join("logs/driver.log")).ok()?;
            Some(
                log.split_once("successfully on port ")?
                    .1
                    .split_once('.')?
                    .0
                    .to_owned(),
            )
        };
        wait_until("the driver listens", || port().is_some());
        let profile = format!("--user-data-dir={}/browser", cluster.directory().display());
        // Chromium's sandbox does not work for root.
        let is_root = cluster.directory().metadata().unwrap().uid() == 0;
        let flags: Vec<_> = FLAGS
            .split_whitespace()
            .chain([&*profile])
            .chain(is_root.then_some("--no-sandbox"))
            .collect();
        let wanted = json!({ "goog:chromeOptions": { "args": flags }, "goog:loggingPrefs": { "browser": "WARNING" } });
        let sessions = format!("http://127.0.0.1:{}/session", port().unwrap());
        let session = post(
            &sessions,
            json!({ "capabilities": { "alwaysMatch": wanted } }),
        );
        let browser = Self {
            session: format!("{sessions}/{}", session["sessionId"].as_str().unwrap()),
        };
        browser.call("url", json!({ "url": url }));
        browser
    }

    fn call(&self, path: &str, body: Value) -> Value {
        post(&format!("{}/{path}", self.session), body)
    }

    pub fn evaluate(&self, expression: &str) -> Value {
        self.call(
            "execute/sync",
            json!({ "script": format!("return {expression}"), "args": [] }),
        )
    }

    /// What a user can read in the elements that match.
    pub fn text(&self, selector: &str) -> String {
        let visible = format!(
            "[...document.querySelectorAll({selector:?})].filter(it => it.checkVisibility())"
        );
        self.evaluate(&format!("{visible}.map(it => it.innerText).join('\\n')"))
            .as_str()
            .unwrap()
            .into()
    }

    pub fn type_into(&self, selector: &str, text: &str) {
        let found = self.call(
            "element",
            json!({ "using": "css selector", "value": selector }),
        );
        let element = found
            .as_object()
            .unwrap()
            .values()
            .next()
            .unwrap()
            .as_str()
            .unwrap();
        self.call(&format!("element/{element}/value"), json!({ "text": text }));
    }

    /// Scripts that failed, and whatever could not be loaded.
    pub fn complaints(&self) -> Value {
        self.call("se/log", json!({ "type": "browser" }))
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        curl(&["--request", "DELETE", &self.session]);
    }
}
