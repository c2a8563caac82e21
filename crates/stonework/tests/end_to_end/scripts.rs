//! What a script or a person learns from a command: its exit status, its JSON, its waits and its questions.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use serde_json::Value;

use crate::harness::{MIB, Region, Run, TestCluster, binary, stonework, tool};

/// The exit status, and the error's code.
#[track_caller]
fn outcome(cluster: &TestCluster, words: &str) -> String {
    let output = cluster.command(words).arg("--json").output().unwrap();
    let error = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"];
    let status = output.status.code().unwrap();
    assert_eq!(error["done_already"] == true, status == 3, "{words}");
    format!("{status} {}", error["code"].as_str().unwrap_or("done"))
}

#[test]
fn a_name_with_an_id_means_no_other_volume() {
    let cluster = TestCluster::up("--servers 6 --size 4M");
    let run = |line: &str, id: u64| {
        let line = line
            .replace('V', &format!("v={id}"))
            .replace("snap ", r#""$0" snap "#);
        crate::images::shell(&cluster, &line)
    };
    let create = || {
        run("volume create v --size 4M --json", 0).json()["id"]
            .as_u64()
            .unwrap()
    };
    let old = create();
    run("volume delete V", old).succeeds();
    let new = create();
    assert_eq!(
        run("volume delete V", old).output().unwrap().status.code(),
        Some(3)
    );
    run("volume delete V", new + 1000).fails_with("and not");
    run("volume show v=new", 0).fails_with("as in web1=17");

    for line in [
        "volume show V",
        "volume du V",
        "volume attach V",
        "volume resize V --size 8M --reconnect",
        "volume limit V --iops 5000",
        "volume detach V",
        "snap create V@s",
        "snap ls V",
        "volume attach V@s",
        "volume detach V@s",
        "volume export V image",
        "volume export V@s - >/dev/null",
        "volume export-diff V@s diff",
        "volume import V image --overwrite --force",
        "volume clone V@s clone",
        "snap rollback V@s",
        "snap rm V@s",
        "volume import-diff diff V",
        "volume rename V w; volume rename w v",
    ] {
        run(line, old).fails_with(&format!("v has the id {new}, and not {old}"));
        run(line, new).succeeds();
    }
    for line in ["volume flatten V", "volume salvage V"] {
        run(line, old).fails_with("and not");
    }
}

#[test]
fn a_repeated_command_tells_done_already_from_failed_and_the_audit_log_names_its_admin() {
    let cluster = TestCluster::up("--servers 7 --size 64M");
    let [node_key, server_key] =
        [1, 2].map(|it| stonework_map::NodeKey::from_seed([it; 32]).public());
    for (words, again) in [
        ("volume create v --size 1Gi --bandwidth 200MB/s", "3 exists"),
        ("volume resize v --size 2GB", "0 done"),
        ("volume limit v --iops 5k", "0 done"),
        ("volume attach v --wait 3m", "0 done"),
        ("volume detach v", "0 done"),
        ("volume rename v w", "3 not_found"),
        ("volume delete w", "3 not_found"),
        (&format!("node add n --key {node_key}"), "0 done"),
        ("node remove n", "3 not_found"),
        (&format!("server add s --key {server_key}"), "0 done"),
        ("server move s --rack elsewhere", "0 done"),
        ("server drain s", "0 done"),
        ("server remove s", "3 not_found"),
        ("throttle 32MiB/s", "0 done"),
        ("scrub --no-wait", "0 done"),
        ("server maintenance start server-0 --wait 60", "0 done"),
        ("server maintenance end server-0", "0 done"),
        ("server drain server-0 --cancel", "0 done"),
        ("tenant set t --quota 1G", "0 done"),
        ("revoke gateway-0", "3 not_found"),
    ] {
        assert_eq!(outcome(&cluster, words), "0 done", "{words}");
        assert_eq!(outcome(&cluster, words), again, "{words}");
    }
    let grown = cluster
        .command("volume resize vol0 --size +1M --json")
        .json();
    assert_eq!(grown["size_bytes"], 65 * MIB);

    for (words, expected) in [
        ("volume create vol0 --size 1G", "1 exists"),
        ("volume create vol0 --size 65M --iops 100", "1 exists"),
        ("volume rename mistyped vol0", "1 not_found"),
        ("volume delete v", "1 not_found"),
        ("revoke mistyped", "1 not_found"),
        ("node remove server-0", "1 not_found"),
        ("volume create x --size 1G --code 8+4", "1 no_room"),
        ("server maintenance start server-0 --for 4", "2 invalid"),
        ("server can-stop --rack mistyped", "1 not_found"),
        ("volume create x --size 1Gb", "2 invalid"),
        ("volume limit vol0 --bandwidth 200", "2 invalid"),
    ] {
        assert_eq!(outcome(&cluster, words), expected, "{words}");
    }
    cluster.stop("manager").unwrap();
    assert_eq!(outcome(&cluster, "volume delete w"), "1 unreachable");

    let log = fs::read_to_string(cluster.manager().log).unwrap();
    for action in [
        "created a volume",
        "resized a volume",
        "attached a volume",
        "detached a volume",
        "renamed a volume",
        "deleted a volume",
        "added a node",
        "removed a node",
        "moved a server",
        "began to drain",
        "began to remove",
        "set the throttle",
        "started a scrub",
        "began a server's maintenance",
        "ended a server's maintenance",
        "put a server back in service",
        "set a tenant's allowance",
        "changed a volume's limits",
        "added a server",
        // It finds no attachment, and yet ends any that a lost manager has made.
        "request=Detach",
        "revoked a key",
    ] {
        let line = log.lines().find(|it| it.contains(action)).expect(action);
        assert!(line.contains("by=\"the admin "), "{line}");
    }
}

#[test]
fn the_commands_for_tenants_tell_a_repeat_from_a_slip() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let lines = [
        ("tenant set acme --quota 100", "2 invalid"),
        ("tenant set acme --quota 0", "0 done"),
        ("api-token create panel --tenant acme", "0 done"),
        ("api-token revoke acme", "1 not_found"),
        ("tenant remove panel", "1 not_found"),
        ("api-token revoke panel", "0 done"),
        ("api-token revoke panel", "3 not_found"),
        ("tenant remove acme", "0 done"),
        ("tenant remove acme", "3 not_found"),
    ];
    assert_eq!(
        lines.map(|it| outcome(&cluster, it.0)),
        lines.map(|it| it.1)
    );

    let api = cluster.api_as("platform --admin");
    api.ask("DELETE /tokens/panel").is(204);
    api.ask("DELETE /tenants/acme").is(204);
    api.ask("DELETE /tokens/acme").fails(404, "not_found");
}

#[test]
fn a_volume_that_lives_on_under_another_name_does_not_pass_for_deleted() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let create = "volume create v --size 4M";
    for words in [create, "volume delete v", create, "volume rename v w"] {
        cluster.command(words).succeeds();
    }
    assert_eq!(outcome(&cluster, "volume delete v"), "1 not_found");
    for words in [create, "volume delete v"] {
        cluster.command(words).succeeds();
    }
    assert_eq!(outcome(&cluster, "volume delete v"), "3 not_found");
    assert_eq!(outcome(&cluster, "volume rename v w"), "1 not_found");
}

#[test]
fn a_change_that_the_servers_have_not_confirmed_is_not_done_already_and_its_wait_is_explained() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    cluster.command("volume create v --size 1G").succeeds();
    cluster.wait_ok();
    for server in &cluster.servers()[..4] {
        cluster.stop(&server.name).unwrap();
    }

    let errors = cluster
        .command("volume delete v --wait 10")
        .fails_with("too few servers");
    assert!(errors.starts_with("waiting ("), "{errors}");
    cluster.command("volume rename vol0 w --wait 0").succeeds();
    for words in ["volume delete v", "volume rename vol0 w"] {
        assert_eq!(outcome(&cluster, words), "1 unconfirmed", "{words}");
    }
}

#[test]
fn output_that_cannot_be_written_is_an_error_but_a_closed_pipe_is_not() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    for words in [
        "token gateway g",
        "volume attach vol0",
        "status --json",
        "completions bash",
        "--version",
    ] {
        let full = File::create("/dev/full").unwrap();
        cluster
            .command(words)
            .stdout(full)
            .fails_with("cannot write to the standard output");

        let (_, closed) = std::io::pipe().unwrap();
        cluster.command(words).stdout(closed).succeeds();
    }
}

#[test]
fn on_a_terminal_a_volume_with_data_is_deleted_only_after_a_question() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let mut region = Region::filled(&mut cluster.disk(), 0..MIB);
    let on_terminal = |words: &str, answer: &str| {
        fs::write(cluster.path("answer"), answer).unwrap();
        let output = tool("script")
            .args([
                "-qec",
                &format!("{} volume delete {words}", binary()),
                "/dev/null",
            ])
            .env("STONEWORK_CONFIG", cluster.admin_config())
            .stdin(Stdio::from(File::open(cluster.path("answer")).unwrap()))
            .output()
            .unwrap();
        let has_asked = String::from_utf8_lossy(&output.stdout).contains("[y/N]");
        (has_asked, output.status.success())
    };

    assert_eq!(on_terminal("vol0 --force", "\n"), (true, false));
    region.check(&mut cluster.disk());
    assert_eq!(on_terminal("vol0 --force", "y\n"), (true, true));

    for words in [
        "create empty --size 1G",
        "create used --size 1G",
        "attach used",
    ] {
        cluster.command(&format!("volume {words}")).succeeds();
    }
    assert_eq!(on_terminal("empty", ""), (false, true));
    assert_eq!(on_terminal("used --force --yes", ""), (false, true));
}

#[test]
fn a_question_is_about_one_volume_and_one_snapshot() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let run = |all: &str| (all.split("; ")).for_each(|it| drop(cluster.command(it).succeeds()));
    run("volume create a --size 1M; volume create b --size 1M; snap create a@s; snap create b@s");
    let swap = "volume rename a c; volume rename b a; volume rename c b";
    for verb in ["rollback", "rm"] {
        for meanwhile in [swap, "snap rm a@s; snap create a@s"] {
            let mut terminal = tool("script")
                .args([
                    "-qefc",
                    &format!("{} snap {verb} a@s", binary()),
                    "/dev/null",
                ])
                .env("STONEWORK_CONFIG", cluster.admin_config())
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .unwrap();
            let mut screen = BufReader::new(terminal.stdout.take().unwrap());
            screen.skip_until(b']').unwrap();
            run(meanwhile);
            writeln!(terminal.stdin.as_ref().unwrap(), "y").unwrap();

            let said = std::io::read_to_string(screen).unwrap();
            assert!(!terminal.wait().unwrap().success(), "{said}");
            assert!(said.contains("has been named"), "{said}");
        }
    }
    run("snap rollback a@s; snap rm a@s; snap rm b@s");
}

#[test]
fn the_name_of_a_back_ups_snapshot_is_given_to_no_other() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let name = "for-backup-2027011020300000";
    (cluster.command(&format!("snap create vol0@{name}"))).fails_with("only a back-up");
    let imported = stonework_control::name::of_foreign_snapshot(name);
    (cluster.command(&format!("snap create vol0@{imported}"))).succeeds();
}

#[test]
fn a_change_that_rests_on_an_old_look_undoes_no_other() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    let run = |words: &str| drop(cluster.command(words).succeeds());
    let mut admin = cluster.admin().unwrap();
    let limited = admin.change_limits("vol0", |old| {
        run("volume limit vol0 --read-iops 1000");
        old
    });
    assert_eq!(limited.unwrap_err().code(), "conflict");

    run("tenant set t --quota 1G");
    let allowed = admin.change_tenant("t", |old| {
        run("tenant set t --max-volumes 5");
        Ok(old.unwrap())
    });
    assert_eq!(allowed.unwrap_err().code(), "conflict");
}

#[test]
fn a_configuration_file_is_checked_without_a_restart_and_may_have_units() {
    let cluster = TestCluster::up("--servers 6 --size 64M");
    for node in cluster.nodes() {
        let checked = stonework("config check --json").arg(&node.config).json();
        assert_eq!(checked[0]["role"], node.role.to_string());
    }

    let check = |node: &str, before: &str| {
        let original = cluster.node(node).unwrap().config;
        let edited = original.with_file_name("edited.toml");
        fs::write(
            &edited,
            format!("{before}\n{}", fs::read_to_string(original).unwrap()),
        )
        .unwrap();
        let mut command = stonework("config check --json");
        command.arg(edited);
        command
    };
    let checked = check(
        "gateway-0",
        "wait_for_room_seconds = '1m'\nmemory_bytes = '4Gi'",
    )
    .json();
    assert_eq!(checked[0]["settings"]["wait_for_room_seconds"], 60);
    assert_eq!(checked[0]["settings"]["memory_bytes"], 4096 * MIB);
    for (node, line, words) in [
        ("gateway-0", "memory_bytes = '4Gb'", "bits"),
        ("gateway-0", "memory_bytes = 2048", "at least 512 MiB"),
        (
            "gateway-0",
            "tls = { certificate_file = 'gone.pem', key_file = 'k' }",
            "gone.pem",
        ),
        ("server-0", "limits.unread_seconds = '0s'", "is 0"),
        ("manager", "stall_seconds = '10M'", "10m"),
        ("manager", "etcd.endpoints = ['nowhere']", "endpoints"),
        ("manager", "colour = 7", "colour"),
        ("manager", "# Copied.\nmax_down\u{a0}= 7", "no-break"),
        ("manager", "stall_seconds = “1m”", "straight quotes"),
        ("manager", "```toml", "Markdown"),
    ] {
        check(node, line).fails_with(words);
    }
}

/// `cargo xtask test` skips these for other users.
mod as_root {
    use super::*;

    #[test]
    fn a_file_is_checked_with_the_rights_of_its_keys_owner() {
        let cluster = TestCluster::up("--servers 6 --size 64M");
        let config = cluster.node("manager").unwrap().config;
        let settings = stonework_manager::Config::load(&config).unwrap();
        let nobody = nix::unistd::User::from_name("nobody").unwrap().unwrap();
        std::os::unix::fs::chown(&settings.key_file, Some(nobody.uid.as_raw()), None).unwrap();
        let mut check = stonework("config check");
        check
            .arg(config)
            .fails_with("a manager that runs as nobody cannot use");
    }
}
