//! A liar, as the web page and Prometheus show it.

use serde_json::json;
use stonework_control::ManagerClient;
use stonework_control::{HeartbeatReport, load_key};
use stonework_dev::Node;

use crate::browser::{Browser, curl};
use crate::harness::{Guest, Lab, wait_until};
use crate::servers::members;

fn scrape(node: &Node) -> String {
    curl(&[&format!("http://{}/metrics", node.metrics)])
}

#[test]
fn a_liars_name_appears_on_an_open_page_and_in_the_metrics() {
    let (lab, mut guest) = (Lab::up("4+2", ""), Guest::new());
    let liar = members(&lab).remove(0);
    lab.run("lie", &[&liar.name, "honest"]);
    lab.wait_ok();
    let url = lab.cluster.web_url().unwrap();
    let (browser, mut disk) = (Browser::open(&lab.cluster, &url), lab.disk());
    let shows =
        |selector, words: &str| wait_until(words, || browser.text(selector).contains(words));
    shows("#health", "Healthy");
    assert_eq!(browser.text("#racks .tile b").lines().count(), 6);
    assert!(!browser.text("#accusations").contains("certain"));
    browser.evaluate("window.isTheSamePage = true");

    lab.run("lie", &[&liar.name, "corrupt"]);
    wait_until("the liar is named, and the work is plotted", || {
        guest.work(&mut disk);
        browser.text("#accusations").contains(&format!(
            "{}\tserved a fragment that does not match its seal",
            liar.name
        )) && browser.evaluate("document.querySelector('#latency .writes').getTotalLength() > 0")
            == true
    });
    assert_eq!(browser.text("#racks .suspect b"), liar.name);
    shows("#accusations", "gateway-0");
    let seen = format!(
        r#"stonework_lies_total{{kind="false_fragment",source="{}"}}"#,
        liar.id
    );
    assert!(scrape(&lab.cluster.gateways()[0]).contains(&seen));
    let said = format!(
        r#"_suspect_age_seconds{{suspect="{}",kind="false_fragment",weight="certain"}}"#,
        liar.name
    );
    assert!(scrape(&lab.cluster.manager()).contains(&said));

    // A server's address is the one text on the page that a node chooses.
    lab.cluster.kill(&liar.name).unwrap();
    shows("#health", "Degraded");
    shows("#reasons", &format!("{} has been down", liar.name));
    let key = load_key(&lab.cluster.node(&liar.name).unwrap().key_file).unwrap();
    let report = HeartbeatReport {
        address: "<img/src=x/onerror=alert(1)>:1".into(),
        ..HeartbeatReport::default()
    };
    let mut manager = ManagerClient::new(key, lab.cluster.manager_address().unwrap());
    wait_until("the manager takes the new address", || {
        manager.heartbeat(report.clone()).is_ok()
    });
    browser.type_into("#find", &liar.name);
    shows("#detail", &report.address);

    let foreign = format!(
        "performance.getEntriesByType('resource').filter(it => !it.name.startsWith('{url}'))"
    );
    assert_eq!(
        (browser.evaluate(&foreign), browser.complaints()),
        (json!([]), json!([]))
    );
    lab.cluster.stop("manager").unwrap();
    shows("#banner", "No answer");
    let absent = format!(
        "data_dir = '.'\netcd.endpoints = ['http://{}:2379']",
        lab.cluster.settings().host
    );
    lab.cluster
        .manager()
        .configure(|table| table.extend(absent.parse::<toml::Table>().unwrap()))
        .unwrap();
    lab.cluster.start(&["manager"]).unwrap();
    shows("#banner", "This manager does not lead");
    assert_eq!(
        (
            browser.text("#health").as_str(),
            browser.evaluate("window.isTheSamePage")
        ),
        ("", json!(true))
    );
}
