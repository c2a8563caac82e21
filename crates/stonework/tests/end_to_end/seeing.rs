//! Metrics, alerts, logs, `top`, and who may see the web page. The lab tests the page itself, with
//! a liar to show.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpStream;
use std::process::Command;

use stonework_dev::Node;

use crate::harness::{MIB, Run, TestCluster, binary, eventually, stonework, tool};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const GUIDE: &str = include_str!("../../../../docs/OPERATING.md");
const METRICS_REFERENCE: &str = include_str!("../../../../docs/METRICS.md");

fn curl(words: &str) -> Command {
    let mut command = tool("curl");
    command
        .args(["--silent", "--show-error", "--noproxy", "*"])
        .args(words.split_whitespace());
    command
}

fn status_of(words: &str) -> String {
    curl(words)
        .args(["--output", "/dev/null", "--write-out", "%{http_code}"])
        .succeeds()
}

const TOKEN: &str = "0123456789abcdef0123456789abcdef";

/// It shows the token, which a node ignores until [`give_token`].
pub fn scrape(node: &Node) -> String {
    curl(&format!(
        "--oauth2-bearer {TOKEN} http://{}/metrics",
        node.metrics
    ))
    .succeeds()
}

/// Restarts the manager and the gateway, so that they serve the metrics of single volumes.
pub fn give_token(cluster: &TestCluster) {
    let file = cluster.manager().config.with_file_name("metrics.token");
    fs::write(file, format!("{TOKEN}\n")).unwrap();
    let setting = r#"metrics_token_file = "metrics.token""#;
    restart_manager_with(cluster, setting).unwrap();
    cluster.restart_gateway_with(setting);
}

/// The sum of the series that begin with `start`.
pub fn sum(metrics: &str, start: &str) -> f64 {
    let series = metrics.lines().filter(|line| {
        line.strip_prefix("stonework_")
            .is_some_and(|it| it.starts_with(start))
    });
    series
        .map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap())
        .sum()
}

pub fn metric(node: &Node, start: &str) -> f64 {
    sum(&scrape(node), start)
}

pub fn gateway_metric(cluster: &TestCluster, start: &str) -> f64 {
    metric(&cluster.gateways()[0], start)
}

fn metric_names(text: &str) -> BTreeSet<&str> {
    text.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_')
        .filter_map(|it| it.strip_prefix("stonework_"))
        .collect()
}

fn restart_manager_with(cluster: &TestCluster, lines: &str) -> anyhow::Result<()> {
    cluster.stop("manager")?;
    cluster
        .manager()
        .configure(|table| table.extend(lines.parse::<toml::Table>().unwrap()))?;
    cluster.start(&["manager"])?;
    eventually("the manager has opened its ports, or ended", || {
        cluster.manager().pid().is_none() || TcpStream::connect(cluster.manager().metrics).is_ok()
    });
    Ok(())
}

#[test]
fn only_a_scraper_with_the_token_learns_of_tenants_and_volumes() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    for line in [
        "tenant set acme --quota 1G",
        "volume create acme:payroll --size 4M",
        "volume attach acme:payroll",
    ] {
        cluster.command(line).succeeds();
    }
    let is_discreet = |metrics: String| {
        metrics.contains("node_info")
            && ["acme", "payroll", "vol0"]
                .iter()
                .all(|it| !metrics.contains(it))
    };
    assert!(cluster.nodes().iter().map(scrape).all(is_discreet));

    give_token(&cluster);
    for node in [&cluster.manager(), &cluster.gateways()[0]] {
        let url = format!("http://{}/metrics", node.metrics);
        eventually("the volume shows", || {
            scrape(node).contains(r#"volume="acme:payroll""#)
        });
        assert!(is_discreet(curl(&url).succeeds()));
        assert_eq!(status_of(&format!("--oauth2-bearer {TOKEN}0 {url}")), "403");

        fs::write(node.config.with_file_name("metrics.token"), "secret").unwrap();
        stonework(&format!("config check {}", node.config.display())).fails_with("openssl rand");
    }
}

#[test]
fn every_nodes_metrics_are_true_pass_promtool_and_are_in_the_guide() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    give_token(&cluster);
    let (gateway, server) = (&cluster.gateways()[0], &cluster.servers()[0]);
    // Scrapers that never ask must hold up neither a node nor other scrapers.
    let ports = cluster
        .nodes()
        .into_iter()
        .flat_map(|node| [node.metrics; 40]);
    let _idlers: Vec<_> = ports
        .map(|port| TcpStream::connect(port).unwrap())
        .collect();
    let mut disk = cluster.disk();
    (0..4).for_each(|index| disk.write(index * MIB, &vec![7; MIB as usize]).unwrap());
    eventually("the gateway has counted the writes", || {
        let metrics = scrape(gateway);
        sum(
            &metrics,
            r#"gateway_request_duration_seconds_count{op="write"}"#,
        ) == 4.0
            && sum(&metrics, r#"gateway_request_bytes_total{op="write"}"#) == 4.0 * MIB as f64
    });

    cluster.kill(&server.name).unwrap();
    eventually("the manager says who is down", || {
        sum(&scrape(&cluster.manager()), "cluster_server_up") == 5.0
    });
    cluster.kill("server-1").unwrap();
    let stalled = std::thread::spawn(move || disk.write(0, &[8; 4096]).unwrap());
    eventually("a stall shows", || {
        sum(&scrape(gateway), "gateway_oldest_request_seconds") > 0.5
    });
    assert_eq!(
        sum(
            &scrape(&cluster.manager()),
            r#"cluster_volumes{health="unavailable"}"#
        ),
        1.0
    );
    cluster.start(&["server-1"]).unwrap();
    stalled.join().unwrap();
    fs::remove_dir_all(cluster.data_dir(&server.name)).unwrap();
    cluster.start(&[&server.name]).unwrap();
    eventually("the repair shows", || {
        sum(&scrape(server), "server_rebuilt_bytes_total") >= MIB as f64
    });
    eventually("its syncs show", || {
        sum(&scrape(server), "server_sync_duration_seconds_count") > 0.0
    });

    let mut all = String::new();
    for metrics in cluster.nodes().iter().map(scrape) {
        fs::write(cluster.path("metrics"), &metrics).unwrap();
        tool("promtool")
            .args(["check", "metrics"])
            .stdin(fs::File::open(cluster.path("metrics")).unwrap())
            .succeeds();
        all += &metrics;
    }
    // These come only with a liar, and the lab looks for them.
    all += "stonework_lies_total stonework_suspect_age_seconds";
    assert_eq!(
        &metric_names(ALERTS) - &metric_names(&all),
        BTreeSet::new(),
        "an alert rests on no metric"
    );
    assert_documented(&all);
}

/// Checks that `docs/METRICS.md` lists exactly the metrics in `scrapes`, with their types.
fn assert_documented(scrapes: &str) {
    let mut served: BTreeSet<_> = scrapes
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE stonework_")?.split_once(' '))
        .collect();
    // These appear only after an accusation.
    served.extend([
        ("lies_total", "counter"),
        ("suspect_accusers", "gauge"),
        ("suspect_age_seconds", "gauge"),
    ]);
    let documented: BTreeSet<_> = METRICS_REFERENCE
        .lines()
        .filter_map(|row| row.strip_prefix("| `")?.split_once("` | "))
        .filter_map(|(name, rest)| Some((name, rest.split_once(' ')?.0)))
        .collect();

    let none = BTreeSet::new();
    assert_eq!(&served - &documented, none, "these metrics have no row");
    assert_eq!(&documented - &served, none, "these rows name no metric");
}

#[test]
fn a_move_shows_its_progress_while_a_guest_uses_every_extent() {
    let cluster = TestCluster::up("--servers 7 --size 128M --block-size 64K");
    let (mut disk, mut admin) = (cluster.disk(), cluster.admin().unwrap());
    (0..128).for_each(|index| disk.write(index * MIB, &vec![7; MIB as usize]).unwrap());
    admin.set_rebuild_rate(Some(MIB)).unwrap();
    admin.drain_server("server-0", true).unwrap();
    eventually("a move is seen to be under way", || {
        (0..32).for_each(|extent| drop(disk.read(extent * 4 * MIB + 3 * MIB, 4096).unwrap()));
        let status = admin.status().unwrap();
        assert!(
            status.servers.draining > 0,
            "every move went from nothing to done"
        );
        status
            .moves
            .iter()
            .any(|it| (200..999).contains(&it.progress_permille))
    });
}

#[test]
fn every_alert_fires_when_it_should_and_is_in_the_guide() {
    tool("promtool")
        .args(["test", "rules", "alerts.test.yml"])
        .current_dir(DEPLOY)
        .succeeds();
    let cases = fs::read_to_string(format!("{DEPLOY}/alerts.test.yml")).unwrap();
    for alert in ALERTS
        .lines()
        .filter_map(|line| line.trim().strip_prefix("- alert: "))
    {
        assert!(
            cases.contains(&format!("alertname: {alert}\n"))
                && GUIDE.contains(&format!("### {alert}\n")),
            "{alert}"
        );
    }
}

#[test]
fn the_page_is_for_this_machine_alone_unless_it_has_a_login() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    let url = format!("{}overview.json", cluster.web_url().unwrap());
    assert_eq!(status_of(&url), "200");
    assert_eq!(
        status_of(&format!("--header Host:localhost:8080 {url}")),
        "200"
    );
    assert_eq!(
        status_of(&format!("--header Host:127.0.0.1.rebound.example {url}")),
        "403"
    );
    assert_eq!(status_of(&format!("--request DELETE {url}")), "405");

    let _ = restart_manager_with(&cluster, "web.listen = '0.0.0.0:0'");
    assert!(
        cluster.manager().pid().is_none()
            && cluster
                .manager()
                .log_tail(2)
                .contains("would be open to all")
    );

    let host = cluster.settings().host;
    let request =
        "req -x509 -newkey ed25519 -nodes -subj /CN=page -keyout page.key -out page.pem -addext"
            .split(' ');
    tool("openssl")
        .args(request)
        .arg(format!("subjectAltName=IP:{host}"))
        .current_dir(cluster.directory())
        .succeeds();
    let login = tool("sh")
        .args(["-c", r#"echo open-sesame | "$0" login ann"#, binary()])
        .succeeds();
    assert!(!login.contains("sesame"));
    let files = "certificate_file = '../page.pem'\nkey_file = '../page.key'";
    restart_manager_with(
        &cluster,
        &format!("[web]\nlisten = '{host}:27000'\n{files}\n{login}"),
    )
    .unwrap();
    let ask = format!(
        "--cacert {}/page.pem {}overview.json",
        cluster.directory().display(),
        cluster.web_url().unwrap()
    );
    for (user, status) in [
        ("ann:open-sesame", "200"),
        ("ann:open-sesamE", "401"),
        ("bob:open-sesame", "401"),
    ] {
        assert_eq!(status_of(&format!("--user {user} {ask}")), status, "{user}");
    }
    assert_eq!(status_of(&ask), "401");
}

#[test]
fn a_manager_that_does_not_lead_says_so_and_logs_json_if_asked() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    let manager = cluster.manager();
    cluster.stop("manager").unwrap();
    let absent = format!(
        "data_dir = '../data/standby'\netcd.endpoints = ['http://{}:2379']",
        cluster.settings().host
    );
    manager
        .configure(|table| table.extend(absent.parse::<toml::Table>().unwrap()))
        .unwrap();
    let mut command = Command::new(binary());
    command
        .args(["manager", "--config"])
        .arg(&manager.config)
        .env("STONEWORK_LOG_FORMAT", "json");
    cluster.spawn("standby", command).unwrap();
    eventually("it serves metrics", || {
        TcpStream::connect(manager.metrics).is_ok()
    });
    let metrics = scrape(&manager);
    assert!(
        metrics.contains("stonework_manager_leads 0\n") && !metrics.contains("stonework_cluster"),
        "{metrics}"
    );
    assert_eq!(
        curl(&format!("{}overview.json", cluster.web_url().unwrap())).json()["leads"],
        false
    );

    cluster.stop("standby").unwrap();
    let log = fs::read_to_string(cluster.directory().join("logs/standby.log")).unwrap();
    let lines: Vec<serde_json::Value> = log
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect();
    assert!(lines.iter().all(|line| {
        ["timestamp", "level", "target", "message"]
            .iter()
            .all(|it| line[it].is_string())
    }));
    assert!(
        lines
            .iter()
            .any(|line| line["address"] == manager.metrics.to_string()),
        "{log}"
    );
    stonework("gateway --config none")
        .env("STONEWORK_LOG_FORMAT", "xml")
        .fails_with("use `text` or `json`");
}

#[test]
fn top_follows_the_cluster_in_a_terminal_of_any_size() {
    let cluster = TestCluster::up("--servers 7 --size 4M");
    cluster.command("top").fails_with("needs a terminal");
    assert_eq!(
        cluster.command("top --json").json()["servers"][6]["name"],
        "server-6"
    );
    let tmux = |words: &str| {
        let mut command = tool("tmux");
        command
            .args(["-u", "-f", "/dev/null", "-S"])
            .arg(cluster.path("tmux"))
            .args(words.split_whitespace());
        command
    };
    let shows =
        |words: &str| eventually(words, || tmux("capture-pane -p").succeeds().contains(words));
    let top = r#"timeout --foreground 300 "$0" top --config "$1"; echo $? > "$2""#;
    tmux("new-session -d -x 100 -y 30 sh -c")
        .args([top, binary()])
        .args([cluster.admin_config(), cluster.path("status")])
        .succeeds();
    shows("servers 7/7");
    tmux("resize-window -x 5 -y 3").succeeds();
    let mut disk = cluster.disk();
    cluster.kill("server-6").unwrap();
    eventually("the manager hears of the gateway's work", || {
        disk.write(0, &[1; 4096]).unwrap();
        cluster.command("top --json").json()["busiest"][0]["load"]["writes"]["p99_us"].is_u64()
    });
    tmux("resize-window -x 100 -y 30").succeeds();
    shows("server-6 rack-6 down");
    cluster.kill("manager").unwrap();
    shows("the manager last answered");
    tmux("send-keys s End q").succeeds();
    eventually("it ends well", || {
        fs::read_to_string(cluster.path("status")).is_ok_and(|status| status == "0\n")
    });
}
