//! PostgreSQL on ext4 recovers from snapshots that were taken under pgbench's load.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use stonework_map::Code;

use crate::harness::{Site, lacks_root, wait_until};

const TRANSACTIONS_BETWEEN_SNAPSHOTS: usize = 200;

fn ids(text: &str) -> BTreeSet<u64> {
    let words = text.split_whitespace();
    words.map(|id| id.parse().unwrap()).collect()
}

#[test]
fn postgresql_recovers_every_committed_transaction_from_snapshots_under_load() {
    recover_from_snapshots(false);
}

#[test]
fn postgresql_recovers_from_sets_of_snapshots_with_its_log_on_another_volume() {
    recover_from_snapshots(true);
}

fn recover_from_snapshots(has_wal_volume: bool) {
    if lacks_root() {
        return;
    }
    let site = Site::empty(Code::default(), 1);
    site.run("stonework volume create db --size 1G");
    let of_wal = |text: String| if has_wal_volume { text } else { String::new() };
    site.run(&of_wal("stonework volume create wal --size 1G".into()));
    site.lie("server-0", "honest");
    site.wait_ok();

    let mut load = site.shell(&format!(
        r#"WAL={} exec "$SCRIPTS/postgresql" db load"#,
        of_wal("wal".into())
    ));
    let mut load = (load.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()).unwrap();
    let mut answers = BufReader::new(load.stdout.take().unwrap()).lines();
    let mut ask = |question: &str| {
        writeln!(load.stdin.as_mut().unwrap(), "{question}").unwrap();
        ids(&answers.next().expect("the load goes on").unwrap())
    };

    let mut snapshots = Vec::new();
    for name in ["healthy", "liar", "new-manager", "dead-server"] {
        match name {
            "liar" => site.lie("server-0", "corrupt"),
            "new-manager" => {
                site.cluster.kill("manager").unwrap();
                site.cluster.start(&["manager"]).unwrap();
            }
            // The liar still stores what it is sent, so writes go on.
            "dead-server" => site.cluster.kill("server-3").unwrap(),
            _ => {}
        }
        let mut committed = ask("committed");
        let goal = committed.len() + TRANSACTIONS_BETWEEN_SNAPSHOTS;
        wait_until("pgbench has committed more", || {
            committed = ask("committed");
            committed.len() >= goal
        });
        let wal = of_wal(format!("wal@{name}"));
        site.run(&format!("stonework snap create db@{name} {wal}"));
        snapshots.push((name, committed, ask("next")));
    }
    assert!(load.wait().unwrap().success());
    site.cluster.start(&["server-3"]).unwrap();

    let check = |(name, committed, next): (&str, BTreeSet<u64>, BTreeSet<u64>)| {
        site.run(&format!("stonework volume clone db@{name} {name}"));
        let wal = of_wal(format!("{name}-wal"));
        site.run(&of_wal(format!("stonework volume clone wal@{name} {wal}")));
        let found = ids(&site.run(&format!(
            r#"WAL={wal} "$SCRIPTS/postgresql" {name} recover"#
        )));
        println!(
            "{name}: {} committed, {} found",
            committed.len(),
            found.len()
        );
        let lost = Vec::from_iter(committed.difference(&found));
        assert!(lost.is_empty(), "{name} has lost {lost:?}");
        assert!(found.last() < next.first(), "{name} has later transactions");
    };
    std::thread::scope(|scope| {
        for snapshot in snapshots {
            scope.spawn(|| check(snapshot));
        }
    });
}
