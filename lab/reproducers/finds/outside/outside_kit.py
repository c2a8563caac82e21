"""What the scripts about etcd, TLS and name servers share."""

import contextlib
import json
import os
import queue
import re
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

from outcome import playing
from rig import Cluster, Nbd, say


def main(case):
    """`case(control)` returns what is wrong, if anything."""
    with playing():
        wrong = case("control" in sys.argv[1:])
    print(f"DEFECT: {wrong}" if wrong else "ok: the promise holds", flush=True)
    os._exit(1 if wrong else 0)


def isolate():
    """Runs the script again with a loopback and mounts of its own."""
    if os.environ.get("STONEWORK_TEST_ISOLATED"):
        return subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    unshare = ["unshare", "--net", "--mount", *["--map-root-user"] * (os.geteuid() != 0)]
    subprocess.run([*unshare, "true"], check=True)
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "STONEWORK_TEST_ISOLATED": "1"})


def within(seconds, action):
    """What the action returns or raises, or "hangs"."""
    outcome = ["hangs"]

    def run():
        try:
            outcome[0] = action()
        except Exception as error:  # noqa: BLE001 - any error is an outcome
            outcome[0] = repr(error)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    thread.join(seconds)
    return outcome[0]


def make_certificates(d, names=()):
    """An authority, a server's certificate and a client's, under the names that QEMU and libnbd expect."""
    os.makedirs(d, exist_ok=True)
    new = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "30"]
    run = lambda *words: subprocess.run([*new, *words], cwd=d, check=True, capture_output=True)
    run("-subj", "/CN=ca", "-keyout", "ca-key.pem", "-out", "ca-cert.pem", "-addext", "keyUsage=keyCertSign")
    alternatives = ",".join(["IP:127.0.0.1", *(f"DNS:{name}" for name in ("localhost", *names))])
    extensions = [
        "basicConstraints=CA:FALSE",
        "extendedKeyUsage=serverAuth,clientAuth",
        f"subjectAltName={alternatives}",
    ]
    for who in "server", "client":
        files = ["-keyout", f"{who}-key.pem", "-out", f"{who}-cert.pem", "-CA", "ca-cert.pem", "-CAkey", "ca-key.pem"]
        run("-subj", f"/CN={who}", *files, *(word for it in extensions for word in ("-addext", it)))


class NameServer:
    """Gives every name under example.net the address 127.0.0.1, with a life of an hour. One that `is_dead` answers nothing, like a machine that is off."""

    def __init__(self, address):
        self.is_dead, self.queries, self.s = False, 0, socket.socket(type=socket.SOCK_DGRAM)
        self.s.bind((address, 53))
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        while True:
            query, peer = self.s.recvfrom(512)
            self.queries += 1
            question = query[12 : query.index(0, 12) + 5]
            exists = question[:-4].endswith(b"\7example\3net\0")
            is_a = exists and question[-4:-2] == b"\0\1"
            answer = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 3600, 4, 127, 0, 0, 1) * is_a
            if not self.is_dead:
                self.s.sendto(
                    query[:2] + struct.pack(">5H", 0x8180 if exists else 0x8183, 1, is_a, 0, 0) + question + answer,
                    peer,
                )


def name_servers(more=""):
    """After `isolate`: two name servers, and a resolv.conf that lists them and has no options."""
    addresses = ["127.0.0.53", "127.0.0.54"]
    files = {
        "resolv.conf": "".join(f"nameserver {it}\n" for it in addresses) + more,
        "nsswitch.conf": "hosts: files dns\n",
    }
    for name, text in files.items():
        with tempfile.NamedTemporaryFile("w") as file:
            print(text, file=file, flush=True)
            subprocess.run(["mount", "--bind", file.name, f"/etc/{name}"], check=True)
    return [NameServer(it) for it in addresses]


class Site(Cluster):
    def run(self, *words, timeout=100):
        """An admin's command: its exit code, and all that it printed."""
        try:
            done = subprocess.run(
                ["stonework", *map(str, words)],
                capture_output=True,
                text=True,
                env=self.env(),
                timeout=timeout,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return 124, f"no end in {timeout} s"
        return done.returncode, (done.stdout + done.stderr).strip()


class EtcdSite(Site):
    """Members "e0" and up of etcd, and managers "m0" and up, as MANAGER.md sets them up. It takes 100 ports."""

    def __init__(
        self,
        members=3,
        managers=3,
        host="127.0.0.1",
        manager_host="127.0.0.1",
        tls=True,
        etcd_flags=(),
        etcd_toml="",
        **options,
    ):
        self.members, self.managers, self.host, self.manager_host = members, managers, host, manager_host
        self.tls, self.etcd_flags, self.etcd_toml = tls, etcd_flags, etcd_toml
        super().__init__(**options)

    def endpoint(self, member, manager=None):
        return f"http{'s' * self.tls}://{self.host.format(member + 1)}:{self.port + 60 + member}"

    def config(self, name):
        return f"{self.d}/{name}.toml" if re.fullmatch(r"m\d", name) else super().config(name)

    def _list_managers(self, text):
        addresses = [f"{self.manager_host.format(it + 1)}:{self.port + 80 + it}" for it in range(self.managers)]
        return re.sub(r"(?m)^address(es)? = .*", f"addresses = {json.dumps(addresses)}", text)

    def _add_manager(self):
        make_certificates(f"{self.d}/pki", {self.host.format(it + 1) for it in range(self.members)} - {"127.0.0.1"})
        for member in range(self.members):
            self.start(f"e{member}")
        self.wait(lambda: self.etcdctl("endpoint", "health").returncode == 0)
        self.sh("init", "--address", self._address(80), "--data-dir", f"{self.d}/mgr0", "--dir", self.d)
        with open(f"{self.d}/manager.toml") as file:
            admins = re.search(r"(?m)^admins.*", file.read())[0]
        with open(f"{self.d}/admin.toml", "r+") as file:
            text = self._list_managers(file.read())
            file.seek(0)
            file.write(text)
        tls = (
            'ca_file = "pki/ca-cert.pem"\ncertificate_file = "pki/client-cert.pem"\nkey_file = "pki/client-key.pem"\n'
            * self.tls
        )
        for it in range(self.managers):
            endpoints = json.dumps([self.endpoint(member, it) for member in range(self.members)])
            with open(self.config(f"m{it}"), "w") as file:
                file.write(
                    f'key_file = "manager.key"\nlisten = "{self._address(80 + it)}"\ndata_dir = "mgr{it}"\n{admins}\n'
                )
                file.write(f"[etcd]\nendpoints = {endpoints}\n{tls}{self.etcd_toml}\n")
            self.start(f"m{it}")
            self.wait(lambda: self.sh("server", "list", "--json", check=False).startswith("["))

    def start(self, name):
        if name[0] in "sg":
            self.edit(name, self._list_managers)
        if name[0] != "e":
            return super().start(name)
        peer, client = (
            f"http://{self._address(70 + int(name[1]))}",
            f"http{'s' * self.tls}://{self._address(60 + int(name[1]))}",
        )
        command = ["etcd", "--name", name, "--data-dir", f"{self.d}/{name}", *self.etcd_flags]
        command += [
            "--listen-peer-urls",
            peer,
            "--initial-advertise-peer-urls",
            peer,
            "--listen-client-urls",
            client,
            "--advertise-client-urls",
            client,
        ]
        command += [
            "--initial-cluster",
            ",".join(f"e{it}=http://{self._address(70 + it)}" for it in range(self.members)),
        ]
        if self.tls:
            command += [
                "--client-cert-auth",
                "--trusted-ca-file",
                "ca-cert.pem",
                "--cert-file",
                "server-cert.pem",
                "--key-file",
                "server-key.pem",
            ]
        with open(f"{self.d}/{name}.log", "a") as log:
            self.p[name] = subprocess.Popen(
                command,
                stdout=log,
                stderr=log,
                cwd=f"{self.d}/pki",
                env={"PATH": os.environ["PATH"], "GOMAXPROCS": "2"},
            )

    def etcdctl(self, *words):
        endpoints = ",".join(f"http{'s' * self.tls}://{self._address(60 + it)}" for it in range(self.members))
        tls = ["--cacert", "ca-cert.pem", "--cert", "client-cert.pem", "--key", "client-key.pem"] * self.tls
        command = ["etcdctl", "--endpoints", endpoints, *tls, *words]
        return subprocess.run(
            command, capture_output=True, text=True, cwd=f"{self.d}/pki", env={"PATH": os.environ["PATH"]}, check=False
        )

    def terms(self):
        """How often a manager has taken the lead."""
        return sum(self.log(f"m{it}").count("this manager leads") for it in range(self.managers))


class Relay:
    """Passes connections on to another port. It holds what it carries for `delay` seconds each way, and drops answers while it `is_deaf`."""

    def __init__(self, port, target):
        self.delay, self.is_deaf, self.target, self.listener = (
            0,
            False,
            target,
            socket.create_server(("127.0.0.1", port)),
        )
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                on_the_way = queue.SimpleQueue()
                threading.Thread(target=self._take, args=(source, on_the_way, source is far), daemon=True).start()
                threading.Thread(target=self._give, args=(on_the_way, sink), daemon=True).start()

    def _take(self, source, on_the_way, is_answer):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if not (is_answer and self.is_deaf):
                    on_the_way.put((time.time() + self.delay, data))
        on_the_way.put(None)

    @staticmethod
    def _give(on_the_way, sink):
        with contextlib.suppress(OSError):
            for due, data in iter(on_the_way.get, None):
                time.sleep(max(0, due - time.time()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def what_fails(c, uri, seconds=75):
    """Restarts the gateway. Returns which of these do not succeed in the time: a guest's read of "x"s, and an admin's `volume create`."""
    c.kill("g0")
    c.start("g0")
    start, outcomes = time.time(), {"read": False, "`volume create`": False}

    def repeat(what, action):
        while (left := start + seconds - time.time()) > 0 and not outcomes[what]:
            outcomes[what] = action(left)
            time.sleep(0.2)
        say(what, "succeeded" if outcomes[what] else "had not succeeded", f"after {time.time() - start:.0f} s")

    def create(left):
        code, text = c.run("volume", "create", f"v{time.time_ns()}", "--size", "1M", timeout=left)
        say(text.splitlines()[0])
        return code == 0

    admin = threading.Thread(target=repeat, args=("`volume create`", create))
    admin.start()
    repeat("read", lambda left: within(left, lambda: Nbd(uri, timeout=seconds).read(0, 4096)) == b"x" * 4096)
    admin.join()
    return [what for what, is_done in outcomes.items() if not is_done]
