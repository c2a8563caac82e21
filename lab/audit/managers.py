"""Stories in which managers are lost, restored and replicated."""

import itertools
import json
import shutil
import socket
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from signal import SIGCONT, SIGSTOP

from cluster import Broken

AIMING_SECONDS = 30
MAX_INTERRUPTED_CLOSES = 6


def take_over(c, volume):
    """Returns the volume's new generation."""
    heir = "g1" if c.holders[volume] == "g0" else "g0"
    with c.moving(volume, heir):
        c.do("volume", "attach", volume, "--node", heir, "--force")
    return c.ask("volume", "show", volume)["generation"]


def move_on(c, name, server):
    """Changes all that a copy of the manager could miss. Returns the highest volume id, and a generation."""
    c.do("volume", "create", name, "--size", "8M", "--code", c.code)
    c.attach(name, "g1")
    c.expect(c.qemu_io("g1", name, "write -P 7 0 8M"), f"{name} is written")
    c.join("server", server)
    c.do("server", "drain", drained := c.servers.pop(0))
    c.stop(drained)
    c.do("server", "remove", drained)
    generation = [take_over(c, "small") for _ in range(3)][-1]
    c.settle()
    return c.ask("volume", "show", name)["id"], generation


def recover(c, name, volume_id, generation):
    with c.phase("recovering", "steady"):
        c.expect_soon(lambda: "recovers" in c.attempt("status").stdout, "status says that the manager recovers")
        c.expect(c.health() != "ok", "health is not ok meanwhile")
        c.expect_refusal("it refuses changes", "volume", "create", "early", "--size", "8M")
        time.sleep(5)
        if c.attempt("manager", "resume", "--wait", 20).returncode:
            c.expect(False, "resume needs no --force when every server that holds data is up")
            c.do("manager", "resume", "--force", "--wait", 1)
        c.heal()
        c.expect(
            c.qemu_io("g1", name, "read -P 7 0 8M", "write 0 4k"), "a later volume keeps its name, data and holder"
        )
        c.do("volume", "create", f"{name}-next", "--size", "8M", "--code", c.code)
        c.expect(c.ask("volume", "show", f"{name}-next")["id"] > volume_id, "no volume id is reused")
    with c.phase("takeover after recovery", "handover"):
        c.expect(take_over(c, "small") > generation, "no generation is reused")
        c.settle()


def restore(c):
    with c.phase("after a back-up", "handover"):
        c.do("join", c.do("token", "admin", "thief"), "--dir", "thief")
        c.do("manager", "backup", "backup", "--config", c.config("manager"))
        c.expect((c.directory / "backup").stat().st_mode & 0o077 == 0, "a back-up is private")
        c.do("volume", "list", admin="thief/admin.toml")
        c.do("revoke", "thief")
        marks = move_on(c, "later", "s50")
        c.kill("manager")
        c.expect_refusal("restoring over a database", "manager", "restore", "backup", "--config", c.config("manager"))
        shutil.rmtree(c.disk("manager"))
        (c.directory / "manager/manager.key").unlink()
        damaged = bytearray((c.directory / "backup").read_bytes())
        damaged[len(damaged) // 2] ^= 1
        (c.directory / "damaged").write_bytes(damaged)
        c.expect_refusal("a damaged back-up", "manager", "restore", "damaged", "--config", c.config("manager"))
        c.do("manager", "restore", "backup", "--config", c.config("manager"))
        c.start("manager")
    recover(c, "later", *marks)
    c.expect_refusal("an admin who was revoked after the back-up", "volume", "list", admin="thief/admin.toml")
    servers = {server["name"]: server["domain"] for server in c.ask("server", "list")}
    c.expect(servers.get("s50") == "rack-s50", "a server that joined after the back-up has its name and its rack")


def old_copy(c):
    with c.phase("after a copy", "handover"):
        c.stop("manager")
        shutil.copytree(c.disk("manager"), c.directory / "copy")
        c.start("manager")
        c.heal()
        marks = move_on(c, "latest", "s51")
        c.kill("manager", *c.servers)
        shutil.rmtree(c.disk("manager"))
        (c.directory / "copy").rename(c.disk("manager"))
        # A server that has restarted votes only once a manager has admitted it, which an outdated one must do too.
        c.start(*c.servers, "manager")
        c.record("read-all")
    recover(c, "latest", *marks)


def move_to_etcd(c):
    members = {f"etcd{i}": (f"http://{c.address()}", f"http://{c.address()}") for i in range(3)}
    peers = ",".join(f"{name}={peer}" for name, (_, peer) in members.items())
    for name, (client, peer) in members.items():
        c.commands[name] = f"""etcd --name {name} --listen-client-urls {client} --advertise-client-urls {client}
            --listen-peer-urls {peer} --initial-advertise-peer-urls {peer} --initial-cluster {peers}""".split()
    c.start(*members)
    c.expect_soon(
        lambda: not c.run("etcdctl", "--endpoints", members["etcd0"][0], "endpoint", "health").returncode, "etcd starts"
    )
    c.stop("manager")
    with open(c.config("manager"), "a") as file:
        print(f"\n[etcd]\nendpoints = {json.dumps([client for client, _ in members.values()])}", file=file)
    c.do("manager", "migrate", "--config", c.config("manager"))
    managers = ["manager", "manager1", "manager2"]
    for name in managers[1:]:
        c.addresses[name], c.metrics[name] = c.address(), c.address()
        c.commands[name] = ["stonework", "manager", "--config", f"manager/{name}.toml"]
        shutil.copy(c.config("manager"), c.config(name))
        for old, new in (
            (c.addresses["manager"], c.addresses[name]),
            (c.metrics["manager"], c.metrics[name]),
            (c.web, c.address()),
        ):
            c.edit(c.config(name), old, new)
    c.start(*managers)
    nodes = [*c.servers, "g0", "g1"]
    for file in c.admin, *map(c.config, nodes):
        c.edit(file, "^addresses = .*", f"addresses = {json.dumps([c.addresses[name] for name in managers])}")
    c.stop(*nodes)
    c.start(*nodes)
    c.settle()
    return managers, list(members)


def gauge(c, node, name):
    page = urllib.request.urlopen(f"http://{c.metrics[node]}/metrics").read().decode()
    return sum(float(line.split()[1]) for line in page.splitlines() if line.startswith(f"stonework_{name} "))


def leader(c, managers):
    for name in itertools.islice(itertools.cycle(managers), 6000):
        with suppress(OSError):
            if gauge(c, name, "manager_leads"):
                return name
        time.sleep(0.005)


def is_listening(address):
    with suppress(OSError), socket.create_connection(tuple(address.split(":"))):
        return True


def depose_each_leader_at_once(c, managers):
    for _ in range(6):
        c.kill(victim := leader(c, managers))
        c.start(victim)


def read_without_majority(c, majority):
    """Kills these members of etcd, and reads every volume while they are dead.

    The load fills the shared log every few seconds, and a close that has begun waits for a manager (P43). If the gateway
    shows such a close, the read must end once etcd is back, and the step is played again. Its first round aims at that.
    """
    is_closing = lambda: gauge(c, c.holders["shared"], "gateway_volumes_changing_logs")
    shared = c.uri(c.holders["shared"], "shared")
    deadline = time.monotonic() + AIMING_SECONDS
    while not is_closing() and time.monotonic() < deadline:
        time.sleep(0.005)

    with ThreadPoolExecutor(1) as pool:
        for _ in range(MAX_INTERRUPTED_CLOSES):
            c.kill(*majority)
            c.expect_refusal("without etcd's majority no manager answers", "volume", "list")
            reading = pool.submit(c.record, "read-all", shared)
            # So the gauge can only mean the shared volume.
            c.record("read-all", *{*c.holder_uris()} - {shared})
            while not reading.done() and not is_closing():
                time.sleep(0.1)
            if reading.done():
                return reading.result()

            c.start(*majority)
            c.expect_soon(reading.done, "a close had begun, and the shared volume is read once etcd is back", 60)
            reading.result()
    raise Broken("the shared volume was never read without etcd's majority")


def on_etcd(c):
    with c.phase("moving to etcd", "patient"):
        managers, members = move_to_etcd(c)
    outcomes, generations, busy = {}, [], True

    def create_volumes(prefix):
        for name in itertools.takewhile(lambda _: busy, (f"{prefix}{i}" for i in itertools.count())):
            outcomes[name] = c.attempt("volume", "create", name, "--size", "4M", "--code", c.code)
            time.sleep(0.3)

    def commands_go_on(before, excused=False):
        now = len(outcomes)
        c.expect_soon(lambda: len(outcomes) > now + 5, "other commands go on")
        errors = [result.stderr for result in list(outcomes.values())[before:] if result.returncode]
        c.expect(not errors or excused, f"and those that were under way succeed {errors}")

    def attach_works(despite, spaced):
        began = time.monotonic()
        before = len(outcomes)
        generations.append(take_over(c, "large"))
        print(f"attach works {time.monotonic() - began:.1f} s after {despite}")
        if spaced:
            commands_go_on(before, excused="all" in despite)

    def fail_in_turn(spaced):
        """Unless spaced, each fault follows the last at once, so that one command can span several failovers."""
        for member in members:
            c.kill(victim := leader(c, managers))
            attach_works("the leader is killed", spaced)
            c.start(victim)
            time.sleep(2 * spaced)
            c.signal(SIGSTOP, victim := leader(c, managers))
            attach_works("the leader is paused", spaced)
            c.signal(SIGCONT, victim)
            attach_works("it wakes", spaced)
            c.signal(SIGSTOP, member)
            attach_works("a member of etcd is paused", spaced)
            c.kill(member)
            c.start(member)
            time.sleep(3 * spaced)
        commands_go_on(0)

    with c.phase("managers and etcd fail", "handover"), ThreadPoolExecutor(2) as pool:
        pool.map(create_volumes, "ab")
        try:
            fail_in_turn(spaced=False)
            depose_each_leader_at_once(c, managers)
            commands_go_on(0)
            fail_in_turn(spaced=True)
            read_without_majority(c, members[:2])
            c.kill(members[2], *managers)
            c.start(*members, *managers)
            # A command waits for a leader, but not for managers that have yet to open their ports.
            c.expect_soon(lambda: any(is_listening(c.addresses[name]) for name in managers), "a manager listens")
            attach_works("all managers and members restart", spaced=True)
        finally:
            busy = False
    with c.phase("after etcd's faults", "handover"):
        ids = {volume["name"]: volume["id"] for volume in c.ask("volume", "list")}
        confirmed = [name for name, result in outcomes.items() if result.returncode == 0]
        c.expect(
            all(name in ids for name in confirmed),
            f"all {len(confirmed)} confirmed volumes exist, of {len(outcomes)} tried",
        )
        c.expect(len(set(ids.values())) == len(ids), "no two volumes share an id")
        c.expect(not any("already" in result.stderr for result in outcomes.values()), "no request acted twice")
        c.expect(generations == sorted(set(generations)), f"generations only rise: {len(generations)} takeovers")
        c.settle()


def leaders_hand_over(c):
    managers = [name for name in c.processes if name.startswith("manager")]
    with c.phase("managers restarted one by one", "steady"):
        for _ in managers:
            c.stop(victim := leader(c, managers))
            began = time.monotonic()
            c.do("volume", "list")
            c.expect((took := time.monotonic() - began) < 4, f"a stopped leader hands over at once ({took:.1f} s)")
            c.start(victim)
            c.heal()


def only_the_key(c):
    with c.phase("nothing but the key", "steady"):
        managers = [name for name in c.processes if name.startswith("manager")]
        c.kill(*managers)
        shutil.rmtree(c.disk("manager"))
        for name in managers:
            c.edit(c.config(name), "^endpoints", 'prefix = "/empty"\nendpoints')
        c.start(*managers)
        c.expect_soon(lambda: "recovers" in c.attempt("status").stdout, "status says that the manager recovers")
        time.sleep(10)
        c.do("manager", "resume")
        c.heal()
        c.expect(
            set(c.holders) <= {volume["name"] for volume in c.ask("volume", "list")}, "volumes in use keep their names"
        )
