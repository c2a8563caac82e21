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
    if lacks_root() {
        return;
    }
    let site = Site::empty(Code::default(), 1);
    site.run("stonework volume create db --size 1G");
    site.lie("server-0", "honest");
    site.wait_ok();

    let mut load = site.shell(r#"exec "$SCRIPTS/postgresql" db load"#);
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
        site.run(&format!("stonework snap create db@{name}"));
        snapshots.push((name, committed, ask("next")));
    }
    assert!(load.wait().unwrap().success());
    site.cluster.start(&["server-3"]).unwrap();

    let check = |(name, committed, next): (&str, BTreeSet<u64>, BTreeSet<u64>)| {
        site.run(&format!("stonework volume clone db@{name} {name}"));
        let found = ids(&site.run(&format!(r#""$SCRIPTS/postgresql" {name} recover"#)));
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
