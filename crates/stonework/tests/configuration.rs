//! Checks `docs/CONFIGURATION.md` against the code: every setting of every node has a row there,
//! every row names a real setting, and every default that is given as a value is the real one.
//!
//! The settings are not listed here a second time. Every table of a configuration file refuses
//! unknown keys, and the error lists the keys that the table does have.

use std::collections::BTreeSet;
use std::fmt::Debug;

use serde::de::DeserializeOwned;

const REFERENCE: &str = include_str!("../../../docs/CONFIGURATION.md");

/// The settings that every node but the manager must have.
const NODE: &str = r#"
    key_file = "node.key"
    manager.addresses = ["manager:7400"]
    manager.key = "0000000000000000000000000000000000000000000000000000000000000000"
"#;

/// Returns the name and the default of each setting under a heading of the reference.
fn documented(heading: &str) -> Vec<(&'static str, &'static str)> {
    let (_, rest) = REFERENCE
        .split_once(&format!("\n## {heading}\n"))
        .expect("the reference has the heading");
    let section = rest.split("\n## ").next().unwrap();

    let rows = section.lines().filter(|line| line.starts_with("| `"));
    rows.map(|row| {
        let cells: Vec<_> = row.trim_matches('|').split('|').map(str::trim).collect();
        assert!(
            cells.len() == 4 && !cells.contains(&""),
            "a row needs a setting, a default, a unit and a meaning: {row}"
        );
        (cells[0].trim_matches('`'), cells[1])
    })
    .collect()
}

/// Returns the dotted names of all settings of `Config` that begin with `prefix`.
fn settings<Config: DeserializeOwned + Debug>(prefix: &str) -> BTreeSet<String> {
    let error = toml::from_str::<Config>(&format!("{prefix}no_such_key = 0")).unwrap_err();
    if error.message().contains("is obsolete") {
        return BTreeSet::new();
    }
    let Some(keys) = error
        .message()
        .strip_prefix("unknown field `no_such_key`, expected")
    else {
        // The prefix names a single setting, and not a table.
        return BTreeSet::from([prefix.trim_end_matches('.').to_owned()]);
    };

    let keys = keys.split('`').skip(1).step_by(2);
    keys.flat_map(|key| settings::<Config>(&format!("{prefix}{key}.")))
        .collect()
}

/// `minimal` is a file that has every table of `Config`, with only the required settings.
fn check<Config: DeserializeOwned + Debug + PartialEq>(heading: &str, minimal: &str) {
    let rows = documented(heading);
    let names: BTreeSet<_> = rows.iter().map(|&(name, _)| name.to_owned()).collect();
    let real_names = settings::<Config>("");
    let none = BTreeSet::new();
    assert_eq!(&real_names - &names, none, "these settings have no row");
    assert_eq!(&names - &real_names, none, "these rows name no setting");

    let defaults: Config = toml::from_str(minimal).unwrap();
    for (name, default) in rows {
        let is_required = minimal.contains(&format!(" {name} = "));
        assert_eq!(default == "required", is_required, "{name}");

        // A default that depends on other things is given in words, and cannot be checked here.
        if let Some((value, _)) = default.strip_prefix('`').and_then(|it| it.split_once('`')) {
            let explicit = toml::from_str(&format!("{minimal}\n{name} = {value}"));
            assert_eq!(explicit.as_ref(), Ok(&defaults), "the default of {name}");
        }
    }
}

#[test]
fn the_managers_settings_are_documented() {
    let minimal = r#"
        key_file = "manager.key"
        listen = "127.0.0.1:7400"
        data_dir = "data"
        admins = []
        web.listen = "127.0.0.1:7480"
        api.listen = "127.0.0.1:7443"
        api.certificate_file = "certificate.pem"
        api.key_file = "key.pem"
        etcd.endpoints = []
    "#;
    check::<stonework_manager::Config>("The manager", minimal);
}

#[test]
fn a_servers_settings_are_documented() {
    let own = r#"
        listen = "127.0.0.1:7401"
        data_dir = "data"
    "#;
    check::<stonework_server::Config>("A server", &format!("{NODE}{own}"));
}

#[test]
fn a_gateways_settings_are_documented() {
    let own = r#"
        tls.certificate_file = "certificate.pem"
        tls.key_file = "key.pem"
    "#;
    check::<stonework_gateway::Config>("A gateway", &format!("{NODE}{own}"));
}

#[test]
fn the_settings_of_an_admin_or_a_library_client_are_documented() {
    check::<stonework_control::NodeConfig>("An admin or a library client", NODE);
}

#[test]
fn a_setting_that_has_lost_its_meaning_says_so() {
    for name in [
        "protocol.quota_bytes",
        "protocol.total_pending_bytes",
        "protocol.recent_bytes",
        "protocol.abandoned_after_seconds",
        "protocol.compare_every_seconds",
        "limits.max_queue_delay_microseconds",
    ] {
        let error = toml::from_str::<stonework_server::Config>(&format!("{name} = 1")).unwrap_err();
        assert!(error.message().contains("is obsolete"), "{name}: {error}");
    }
}
