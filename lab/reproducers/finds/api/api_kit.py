"""rig.py's cluster with the HTTP API, a tenant `k8s` and the CSI driver, which is called as Kubernetes calls it.

It needs root, a mount namespace of its own, `stonework-csi` on the PATH, curl, openssl, e2fsprogs and xfsprogs.
"""

import http.client
import json
import os
import re
import signal
import ssl
import subprocess
import sys
import time
import urllib.parse
import uuid
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

from rig import Cluster, M, Nbd

CONTROL = "control" in sys.argv[1:]
SMALL_DISKS: dict[str, Any] = {"capacity": [96 * M] * 6, "gateway_toml": "wait_for_room_seconds = 1"}
Fields = dict[int, Any]


class CsiError(Exception):
    """A call's gRPC status and message."""


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def encode(fields: Fields) -> bytes:
    """A protocol buffer. The keys are the field numbers of csi.proto."""
    encoded = b""
    for number, value in fields.items():
        if isinstance(value, int):
            encoded += varint(number << 3) + varint(value)
        else:
            body = value.encode() if isinstance(value, str) else encode(value)
            encoded += varint(number << 3 | 2) + varint(len(body)) + body
    return encoded


def capability(kind: str, read_only_many: bool = False) -> Fields:
    """`kind` is "block", a file system, or "" for the default one."""
    return {**({1: {}} if kind == "block" else {2: {1: kind}}), 3: {1: 3 if read_only_many else 1}}


def save(path: Path, data: bytes) -> None:
    """Writes a file, and syncs it and its directory."""
    with path.open("wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    directory = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


def write_until_full(directory: Path) -> dict[str, bytes]:
    """A pod saves large files until one is refused, and then small ones. Returns those that were synced."""
    saved: dict[str, bytes] = {}
    for size in (3 * M, 4096):
        with suppress(OSError):
            while True:
                name, data = f"{size}-{len(saved)}", os.urandom(size)
                save(directory / name, data)
                saved[name] = data
    return saved


class ApiCluster(Cluster):
    def __enter__(self) -> Self:
        self.sh("tenant", "set", "k8s", "--quota", "10T", "--changes-per-minute", 100000)
        self.secret = self.make_token("controller", "--tenant", "k8s")
        return self

    def start(self, name: str) -> None:
        if name == "manager" and not Path(self.d, "api.pem").exists():
            command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=api"
            command += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
            command += " -keyout api.key -out api.pem"
            subprocess.run(command.split(), cwd=self.d, check=True, capture_output=True)
            table = f'listen = "127.0.0.1:{self.port + 50}"\ncertificate_file = "api.pem"\nkey_file = "api.key"\n'
            self.edit(name, lambda text: f"{text}\n[api]\n{table}")
        super().start(name)

    def make_token(self, name: str, *scope: str) -> str:
        secret = self.sh("api-token", "create", name, *scope)
        Path(self.d, f"{name}.token").write_text(secret)
        return secret

    def api(self, method: str, path: str, body: Any = None, key: str = "", secret: str = "") -> tuple[int, Any]:
        """The status and the body. By default it has the tenant's token and a new idempotency key."""
        headers = {
            "Authorization": f"Bearer {secret or self.secret}",
            "Idempotency-Key": key or str(uuid.uuid4()),
            "Content-Type": "application/json",
        }
        tls = ssl.create_default_context(cafile=f"{self.d}/api.pem")
        with closing(http.client.HTTPSConnection("127.0.0.1", self.port + 50, context=tls, timeout=150)) as link:
            link.request(method, f"/v1{path}", None if body is None else json.dumps(body), headers)
            response = link.getresponse()
            return response.status, json.loads(response.read() or "null")

    def must(self, method: str, path: str, body: Any = None, key: str = "") -> Any:
        status, answer = self.api(method, path, body, key)
        assert status < 300, (method, path, status, answer)
        return answer

    def add_ballast(self) -> None:
        """A neighbour takes some room, which `make_room` gives back."""
        guest = Nbd(self.volume("ballast", "64M"))
        assert not any(guest.write(offset, os.urandom(M)) for offset in range(0, 64 * M, M))

    def make_room(self) -> None:
        self.sh("volume", "delete", "ballast", "--force")
        guest = Nbd(self.volume("probe", "16M"))
        self.wait(lambda: guest.write(0, os.urandom(16 * M)) == 0)
        self.sh("volume", "delete", "probe", "--force")

    def start_plugin(self, name: str) -> None:
        """`name` is "controller", or "node-" and a gateway's."""
        role, _, host = name.partition("-")
        if not Path(self.d, f"{name}.token").exists():
            self.make_token(name, "--host", host)
        command = ["stonework-csi", role, "--socket", f"{self.d}/{name}.sock", "--ca-file", f"{self.d}/api.pem"]
        command += ["--api", f"https://127.0.0.1:{self.port + 50}", "--token-file", f"{self.d}/{name}.token"]
        command += ["--run-dir", f"{self.d}/{name}"] * bool(host)
        with open(f"{self.d}/{name}.log", "w") as log:
            self.p[name] = subprocess.Popen(command, stdout=log, stderr=log)
        self.wait(lambda: "listening" in self.log(name))

    def csi(self, call: str, fields: Fields, host: str = "") -> None:
        """Calls the controller, or a host's node plugin, which is started if need be."""
        name, service = (f"node-{host}", "Node") if host else ("controller", "Controller")
        if name not in self.p:
            self.start_plugin(name)
        command = ["curl", "-sS", "--noproxy", "*", "--http2-prior-knowledge", "--unix-socket", f"{self.d}/{name}.sock"]
        command += ["-m", "120", "-D", "-", "-o", os.devnull, "-H", "content-type: application/grpc"]
        command += ["--data-binary", "@-", f"http://localhost/csi.v1.{service}/{call}"]
        body = encode(fields)
        head = subprocess.check_output(command, input=len(body).to_bytes(5, "big") + body).decode()
        outcome = dict(re.findall(r"grpc-(\w+): (.*)\r", head))
        if outcome["status"] != "0":
            message = " ".join(urllib.parse.unquote(outcome["message"]).split())
            raise CsiError(f"{call}: status {outcome['status']}: {message[:400]}")

    def claim(self, name: str, size: int, kind: str) -> str:
        self.csi("CreateVolume", {1: name, 2: {1: size}, 3: capability(kind)})
        return f"k8s:{name}"

    def bridges(self) -> list[int]:
        """The bridges that this cluster's node plugins have started."""
        found = []
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with suppress(OSError):
                words = path.read_bytes()
                if words.startswith(b"stonework-csi\0bridge\0") and f"\0{self.d}/".encode() in words:
                    found.append(int(path.parent.name))
        return found

    def device_figure(self, file: str, index: int) -> int | None:
        """A figure of the only volume's loop device: `stat` 4 is the writes done, and `inflight` 1 those under way."""
        for path in Path("/sys/block").glob("loop*"):
            with suppress(OSError):
                if (path / "loop/backing_file").read_text().startswith(f"{self.d}/"):
                    return int((path / file).read_text().split()[index])
        return None

    def kill_bridges(self) -> None:
        for bridge in self.bridges():
            with suppress(ProcessLookupError):
                os.kill(bridge, signal.SIGKILL)

    def __exit__(self, *_: object) -> None:
        self.kill_bridges()
        for path in Path("/sys/block").glob("loop*/loop/backing_file"):
            with suppress(OSError):
                if path.read_text().startswith(f"{self.d}/"):
                    subprocess.run(["losetup", "--detach", f"/dev/{path.parts[3]}"], check=False)
        for line in reversed(Path("/proc/self/mounts").read_text().splitlines()):
            if (place := line.split()[1]).startswith(f"{self.d}/"):
                subprocess.run(["umount", "--lazy", "--no-canonicalize", place], check=False)
        super().__exit__()


@dataclass
class Use:
    """One host's use of one volume."""

    cluster: ApiCluster
    volume: str
    kind: str
    host: str = "g0"
    read_only_many: bool = False

    def __post_init__(self) -> None:
        self.home = Path(self.cluster.d, "kubelet", self.host, self.volume)
        self.staging = str(self.home / "staging")
        self.capability = capability(self.kind, self.read_only_many)
        os.makedirs(self.staging, exist_ok=True)

    def attach(self) -> None:
        self.cluster.csi("ControllerPublishVolume", {1: self.volume, 2: self.host, 3: self.capability})

    def detach(self) -> None:
        self.cluster.csi("ControllerUnpublishVolume", {1: self.volume, 2: self.host})

    def stage(self) -> None:
        self.cluster.csi("NodeStageVolume", {1: self.volume, 3: self.staging, 4: self.capability}, self.host)

    def publish(self, pod: str = "pod", read_only: bool = False) -> Path:
        fields = {1: self.volume, 3: self.staging, 4: str(self.home / pod), 5: self.capability, 6: read_only}
        self.cluster.csi("NodePublishVolume", fields, self.host)
        return self.home / pod

    def start_pod(self) -> Path:
        self.attach()
        self.stage()
        return self.publish()

    def stop_pod(self) -> None:
        self.cluster.csi("NodeUnpublishVolume", {1: self.volume, 2: str(self.home / "pod")}, self.host)
        self.cluster.csi("NodeUnstageVolume", {1: self.volume, 2: self.staging}, self.host)
        self.detach()

    def keep_starting_pod(self) -> Path:
        """Tries five times, as a kubelet would go on trying."""
        for _ in range(4):
            with suppress(CsiError):
                return self.start_pod()
            time.sleep(1)
        return self.start_pod()
