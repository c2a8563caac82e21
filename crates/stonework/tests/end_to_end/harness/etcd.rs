//! Three members of etcd that demand client certificates, and three managers that share them.

use std::process::Command;
use std::time::Duration;

use stonework_control::{ManagerClient, NodeConfig};
use toml::{Table, Value};

use super::{Run, TestCluster, binary, eventually, stonework, tool};

pub const MANAGERS: [&str; 3] = ["manager", "manager-1", "manager-2"];
pub const MEMBERS: [&str; 3] = ["etcd-0", "etcd-1", "etcd-2"];

const CERTIFICATES: &str = "
    new() { name=$1; shift; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=$name \
        -keyout $name.key -out $name.pem \"$@\"; }
    leaf() { new \"$@\" -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE; }
    new ca && leaf etcd -addext subjectAltName=IP:$0 && leaf client";

fn index(names: [&str; 3], name: &str) -> u16 {
    names.iter().position(|it| *it == name).unwrap() as u16
}

fn edit(path: &std::path::Path, change: impl FnOnce(&mut Table)) {
    let mut table = std::fs::read_to_string(path).unwrap().parse().unwrap();
    change(&mut table);
    std::fs::write(path, table.to_string()).unwrap();
}

impl TestCluster {
    /// A cluster that began on the embedded database, and has been moved to etcd as an operator
    /// would.
    pub fn on_etcd(flags: &str) -> Self {
        let this = Self::up(flags);
        this.down().unwrap();
        let (host, config) = (this.settings().host.to_string(), this.manager().config);
        tool("sh")
            .args(["-c", CERTIFICATES, &host])
            .current_dir(this.directory())
            .succeeds();
        MEMBERS.iter().for_each(|name| this.start_member(name));

        let endpoints = MEMBERS.map(|name| this.member_url(name));
        let files =
            "ca_file = '../ca.pem'\ncertificate_file = '../client.pem'\nkey_file = '../client.key'";
        let etcd = format!("[etcd]\nendpoints = {endpoints:?}\n{files}\ntakeover_seconds = 3");
        edit(&config, |table| {
            table.extend(etcd.parse::<Table>().unwrap())
        });
        stonework("manager --config")
            .arg(&config)
            .fails_with("stonework manager migrate");
        this.member_that_leads();
        stonework("manager migrate --config")
            .arg(&config)
            .succeeds();

        for name in &MANAGERS[1..] {
            let copy = config.with_file_name(format!("{name}.toml"));
            std::fs::copy(&config, &copy).unwrap();
            edit(&copy, |table| {
                table["listen"] = this.manager_address_of(name).into();
                table["api"]["listen"] = this.api_address_of(name).into();
                table.retain(|key, _| key != "web" && key != "metrics");
            });
        }
        let addresses = Value::from(MANAGERS.map(|name| this.manager_address_of(name)).to_vec());
        for file in this
            .nodes()
            .into_iter()
            .skip(1)
            .map(|node| node.config)
            .chain([this.admin_config()])
        {
            edit(&file, |table| {
                table["manager"]["addresses"] = addresses.clone()
            });
        }
        MANAGERS[1..]
            .iter()
            .for_each(|name| this.start_manager(name));
        this.dev("start").succeeds();
        this.wait_ok();
        this
    }

    pub fn manager_address_of(&self, name: &str) -> String {
        format!(
            "{}:{}",
            self.settings().host,
            self.manager().address.port() - index(MANAGERS, name)
        )
    }

    pub fn api_address_of(&self, name: &str) -> String {
        format!("{}:{}", self.settings().host, 26443 + index(MANAGERS, name))
    }

    pub fn start_manager(&self, name: &str) {
        let mut command = Command::new(binary());
        command
            .args(["manager", "--config"])
            .arg(self.manager().config.with_file_name(format!("{name}.toml")));
        self.spawn(name, command).unwrap();
    }

    /// A client with the key in `config` that knows of one manager only, and does not wait long for
    /// it to lead.
    pub fn client_of(&self, name: &str, config: &NodeConfig) -> ManagerClient {
        let mut config = config.clone();
        config.manager.addresses = vec![self.manager_address_of(name)];
        config
            .client()
            .unwrap()
            .with_timeout(Duration::from_secs(1))
    }

    /// Waits until a manager answers, and returns its name.
    pub fn manager_that_leads(&self) -> &'static str {
        let admin = NodeConfig::load(&self.admin_config()).unwrap();
        first("a manager leads", MANAGERS, |name| {
            self.client_of(name, &admin).list_servers().is_ok()
        })
    }

    pub fn member_url(&self, name: &str) -> String {
        format!(
            "https://{}:{}",
            self.settings().host,
            20800 + index(MEMBERS, name)
        )
    }

    pub fn start_member(&self, name: &str) {
        let peer = |name| {
            format!(
                "http://{}:{}",
                self.settings().host,
                20900 + index(MEMBERS, name)
            )
        };
        let mut etcd = Command::new("etcd");
        etcd.current_dir(self.directory()).args([
            "--name",
            name,
            "--data-dir",
            &format!("data/{name}"),
        ]);
        etcd.args([
            "--listen-client-urls",
            &self.member_url(name),
            "--advertise-client-urls",
            &self.member_url(name),
        ]);
        etcd.args([
            "--listen-peer-urls",
            &peer(name),
            "--initial-advertise-peer-urls",
            &peer(name),
        ]);
        etcd.args([
            "--initial-cluster",
            &MEMBERS
                .map(|name| format!("{name}={}", peer(name)))
                .join(","),
        ]);
        etcd.args(
            "--cert-file etcd.pem --key-file etcd.key --trusted-ca-file ca.pem --client-cert-auth"
                .split(' '),
        );
        self.spawn(name, etcd).unwrap();
    }

    /// `etcdctl` with these words, at one member.
    pub fn etcdctl(&self, name: &str, words: &str) -> Command {
        let mut command = tool("etcdctl");
        command
            .current_dir(self.directory())
            .args(["--endpoints", &self.member_url(name)]);
        command
            .args(format!("--cacert ca.pem --cert client.pem --key client.key {words}").split(' '));
        command
    }

    /// Waits until a member of etcd leads, and returns its name.
    pub fn member_that_leads(&self) -> &'static str {
        first("a member of etcd leads", MEMBERS, |name| {
            let ask = || {
                self.etcdctl(name, "endpoint status")
                    .output()
                    .unwrap()
                    .stdout
            };
            self.process(name).is_some()
                && String::from_utf8_lossy(&ask()).split(", ").nth(4) == Some("true")
        })
    }
}

fn first(what: &str, names: [&'static str; 3], is_it: impl Fn(&str) -> bool) -> &'static str {
    let mut found = None;
    eventually(what, || {
        found = names.into_iter().find(|name| is_it(name));
        found.is_some()
    });
    found.unwrap()
}
