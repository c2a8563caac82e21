//! A small fleet on one machine, where each loopback address stands for a host.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::Value;

/// With what `fleet up` has printed. Dropping it stops the nodes.
struct Fleet(tempfile::TempDir, Value);

fn lab(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_stonework-lab"));
    command
        .arg("fleet")
        .args(arguments.split(' '))
        .env(
            stonework_crash::DIRECTORY_VARIABLE,
            directory.join("crashes"),
        )
        .current_dir(directory);
    command
}

fn printed(output: &Output) -> String {
    [&output.stdout, &output.stderr]
        .map(|text| String::from_utf8_lossy(text))
        .concat()
}

impl Fleet {
    fn up(shape: &str) -> Self {
        let (mut fleet, network) = (
            Self(tempfile::tempdir().unwrap(), Value::Null),
            rand::random::<[u8; 2]>(),
        );
        std::fs::create_dir(fleet.file("crashes")).unwrap();
        let hosts: Vec<_> = (1..=9)
            .map(|host| format!("127.{}.{}.{host}", network[0] | 1, network[1]))
            .collect();
        let plan = fleet.passes(&format!(
            "plan {} --domains 6 --load-hosts 2 --workers 2 {shape}",
            hosts.join(" ")
        ));
        std::fs::write(fleet.file("plan.toml"), plan).unwrap();
        fleet.1 = serde_json::from_str(&fleet.passes("up --plan plan.toml --dir nodes")).unwrap();
        fleet
    }

    fn file(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn passes(&self, arguments: &str) -> String {
        let output = lab(self.0.path(), arguments).output().unwrap();
        assert!(
            output.status.success(),
            "stonework-lab fleet {arguments}\n{}",
            printed(&output)
        );
        String::from_utf8(output.stdout).unwrap()
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        let _ = lab(self.0.path(), "down --plan plan.toml --dir nodes").status();
        if let Err(error) = stonework_crash::check_reports(&self.file("crashes")) {
            eprintln!("{error}");
            assert!(std::thread::panicking(), "a node has panicked");
        }
    }
}

#[test]
fn a_fleet_answers_rightly_through_a_stall_an_outage_and_a_lost_machine() {
    let fleet = Fleet::up("--servers 36 --clients 60 --volumes-each 2");
    let steps = "before=2@200,stall=2@200+stall,outage=1@200+outage,back=5@200,kill=2@200+kill";
    let run = |machine| {
        let arguments = format!(
            "run --plan plan.toml --dir nodes --machine {machine} --out run.json --sample 2"
        );
        fleet.passes(&format!("{arguments} --steps {steps}"))
    };
    std::thread::scope(|scope| (0..9).for_each(|machine| drop(scope.spawn(move || run(machine)))));

    let report: Value =
        serde_json::from_slice(&std::fs::read(fleet.file("run.json")).unwrap()).unwrap();
    let descriptors = |step: usize| {
        report["steps"][step]["servers"]["descriptors"]
            .as_u64()
            .unwrap()
    };
    assert!(
        descriptors(0) > 0 && descriptors(2) == 0,
        "the outage must have stopped every server"
    );
    assert_eq!(report["steps"][0]["servers"]["machines"], 6);
}

#[test]
fn a_sparse_fleet_answers_rightly_while_its_domains_are_restarted_in_turn() {
    let fleet = Fleet::up("--servers 12 --clients 20 --sparse --capacity-gib 1");
    fleet.passes("run --plan plan.toml --dir nodes --sample 2 --steps roll=6@200+roll,after=2@200");

    let log = std::fs::read_to_string(fleet.file("nodes/manager.log")).unwrap();
    assert!(log.matches("a server is up").count() > 12, "{log}");
}

#[test]
fn volumes_that_are_attached_only_later_end_up_on_few_groups_for_each_host() {
    let fleet = Fleet::up("--servers 36 --clients 100 --sparse --capacity-gib 2");
    let groups = fleet.1["groups_per_client"].as_f64().unwrap();
    assert!(groups < 8.0, "{groups}");
    fleet.passes("run --plan plan.toml --dir nodes --sample 2 --steps calm=1@200");
}

#[test]
fn a_run_finds_the_markers_of_an_earlier_one_after_all_nodes_were_killed() {
    let fleet = Fleet::up("--servers 12 --clients 4 --sparse --capacity-gib 1");
    let run = "run --plan plan.toml --dir nodes --sample 2 --steps calm=1@200";
    fleet.passes(&format!("{run} --leave-marker 7"));
    fleet.passes("down --plan plan.toml --dir nodes");
    fleet.passes("start --plan plan.toml --dir nodes");
    fleet.passes(&format!("{run} --expect-marker 7"));
}

#[test]
fn attaches_and_placement_are_measured() {
    // Placement follows capacity, and a machine's first server has all its disk until the second has started.
    // So the capacities are equal only while the disk has room for all twelve.
    let fleet = Fleet::up("--servers 12 --clients 4 --near 50 --capacity-gib 1");
    assert!(
        fleet
            .passes("attach --plan plan.toml --count 8")
            .contains(r#""attaches":8"#)
    );
    let pools: Value =
        serde_json::from_str(&fleet.passes("placement --plan plan.toml --codes 4+2")).unwrap();
    assert_eq!(pools[0]["groups"], 24);
    // Two servers of one domain share no group, and any ten hold four seats of each.
    let chance = |row: usize| pools[0]["risks"][row]["chance"].as_f64().unwrap();
    assert!(chance(0) < 0.92 && chance(5) == 1.0, "{pools}");
}
