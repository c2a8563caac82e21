"""Tenants use the HTTP API while nodes crash. Each request is recorded with its last response, and the record is judged."""

# mypy: disable-error-code="import-not-found, attr-defined"

import http.client
import itertools
import json
import random
import ssl
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any, NamedTuple

from cluster import Broken
from manager_stories import back_up, lose_state, restore, resume
from rig import MIB, PATIENCE_SECONDS, Rig
from snapshot_stories import attach, detach, must_read, note_origin, set_up, take
from stories import blow

TENANTS = "acme", "acme2"
QUOTA_BYTES = 64 * MIB


class Exchange(NamedTuple):
    tenant: str
    action: str  # create, grow, delete, show or list
    name: str  # of a volume or a snapshot
    size_bytes: int
    key: str
    start: float
    end: float
    status: int
    body: Any


class Api:
    def __init__(self, c: Rig) -> None:
        self.address = c.address()
        key, certificate = (c.directory / "manager" / name for name in ("api-key.pem", "api-certificate.pem"))
        subject = "-subj", "/CN=api", "-addext", f"subjectAltName=IP:{c.host}"
        c.run("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", key, "-out", certificate, *subject, check=True)
        with c.dead("manager"), open(c.config("manager"), "a") as file:
            file.write(f'\n[api]\nlisten = "{self.address}"\ncertificate_file = "{certificate}"\nkey_file = "{key}"\n')
        self.tls = ssl.create_default_context(cafile=certificate)

    def call(self, token: str, method: str, path: str, body: object = None, key: str = "none") -> tuple[int, Any]:
        """Repeats a request for as long as API.md says to. It hangs up on one response in five."""
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": key, "Content-Type": "application/json"}
        deadline = time.monotonic() + 2 * PATIENCE_SECONDS
        while time.monotonic() < deadline:
            link = http.client.HTTPSConnection(self.address, context=self.tls, timeout=PATIENCE_SECONDS)
            with suppress(OSError, http.client.HTTPException), closing(link):
                link.request(method, f"/v1{path}", None if body is None else json.dumps(body), headers)
                if random.random() < 0.8 and not (response := link.getresponse()).getheader("Retry-After"):
                    return response.status, json.loads(response.read() or "null")
            time.sleep(0.05)
        raise Broken(f"{method} {path} gets no answer")


def request_for(action: str, name: str, size_bytes: int) -> tuple[str, str, object]:
    volume, _, snapshot = name.partition("@")
    path = "/volumes/" + name.replace("@", "/snapshots/")
    creation = (f"/volumes/{volume}/snapshots", {"name": snapshot}) if snapshot else ("/volumes", {"name": name, "size_bytes": size_bytes})
    return {
        "create": ("POST", *creation),
        "grow": ("PUT", f"{path}/size", {"size_bytes": size_bytes}),
        "delete": ("DELETE", path, None),
        "show": ("GET", path, None),
        "list": ("GET", "/volumes", None),
    }[action]


def use(api: Api, tenant: str, token: str, number: int, stop: threading.Event) -> list[Exchange]:
    """Makes and deletes a volume and a snapshot that nobody else changes, again and again. It also repeats its old requests, and
    tries the other tenant's names."""
    exchanges, volume = list[Exchange](), f"{tenant}:v{number}"

    def send(action: str, name: str, size_bytes: int = 0, key: str = "") -> bool:
        start, key = time.monotonic(), key or str(uuid.uuid4())
        status, body = api.call(token, *request_for(action, name, size_bytes), key)
        exchanges.append(Exchange(tenant, action, name, size_bytes, key, start, time.monotonic(), status, body))
        return status < 300

    def change(action: str, name: str, size_bytes: int = 0) -> bool:
        has_succeeded = send(action, name, size_bytes)
        if done := [each for each in exchanges[-60:] if each.action not in ("show", "list")]:
            send(*random.choice(done)[1:5])
        send(random.choice([action, "show", "list"]), name.replace(tenant, TENANTS[tenant == TENANTS[0]]), size_bytes)
        send("show", name)
        return has_succeeded

    while not stop.is_set():
        if change("create", volume, size_bytes := random.randint(4, 24) * MIB):
            has_snapshot = change("create", f"{volume}@s", size_bytes)
            change("grow", volume, size_bytes + 8 * MIB)
            if has_snapshot:
                change("delete", f"{volume}@s")
            change("delete", volume)
    return exchanges


def violations(exchanges: list[Exchange]) -> Iterator[tuple[str, str]]:
    """A thing surely counts against the quota from the answer to its creation until its deletion is first sent."""
    sizes, keys = defaultdict[str, dict[str, int]](dict), set()
    for each in sorted(exchanges, key=lambda each: each.start if each.action == "delete" else each.end):
        own, is_repeated = sizes[each.tenant], each.key in keys
        keys.add(each.key)
        if each.action == "list":
            if each.status != 200 or not all(item["name"].startswith(f"{each.tenant}:") for item in each.body["items"]):
                yield "P127", f"a wrong list: {each}"
        elif not each.name.startswith(f"{each.tenant}:"):
            if each.status != 403:
                yield "P127", f"another tenant's name is not forbidden: {each}"
        elif each.action == "show":
            if (each.status, each.body.get("size_bytes")) != (200 if each.name in own else 404, own.get(each.name)):
                yield "P129", f"its size should be {own.get(each.name)}: {each}"
        elif is_repeated:
            continue
        elif each.status >= 300:
            if each.action == "delete" or each.body["error"]["code"] != "over_quota":
                yield "P129", f"a valid change is refused: {each}"
        elif each.action == "delete":
            del own[each.name]
        else:
            own[each.name] = each.size_bytes
            if sum(own.values()) > QUOTA_BYTES:
                yield "P128", f"{own} are over the quota after {each}"


def tenants(c: Rig) -> str:
    set_up(c)
    api, stop = Api(c), threading.Event()
    for tenant in *TENANTS, "guest":
        c.do("tenant", "set", tenant, "--quota", QUOTA_BYTES, "--changes-per-minute", 60000)
    tokens = {tenant: c.do("api-token", "create", tenant, "--tenant", tenant) for tenant in (*TENANTS, "guest")}
    c.create("guest:disk")

    with ThreadPoolExecutor(8) as pool:
        users = [pool.submit(use, api, tenant, tokens[tenant], number, stop) for tenant, number in itertools.product(TENANTS, range(4))]
        try:
            for _ in c.rounds(0.5):
                c.say(blow(c, c.nodes()))
                c.crash("manager")
                c.start("manager")
        finally:
            stop.set()
    exchanges = [each for user in users for each in user.result()]
    (c.directory / "exchanges.json").write_text(json.dumps(exchanges))
    found, refused = list(violations(exchanges)), sum("over_quota" in str(each.body) for each in exchanges)
    for promise in "P127", "P128", "P129":
        texts = [text for broken, text in found if broken == promise]
        c.verdict(promise, not texts, f"{len(exchanges)} requests, {refused} of them over the quota, have {len(texts)} violations {texts[:1]}")
    if not refused:
        raise Broken("no quota was reached, so the story has missed its aim")

    snapshot = take(c, "guest:disk")
    must_read(c, "P117", "a snapshot is read", [snapshot])
    rollback = tokens["guest"], "POST", "/volumes/guest:disk/rollback", {"snapshot": snapshot.split("@")[1]}, "once"
    for is_first in True, False:
        c.must_end("P7", "the guest writes", c.some_writes(c.attached))
        detach(c, "guest:disk")
        c.crash("manager")
        c.start("manager")
        status, _ = api.call(*rollback)
        if is_first:
            c.verdict("P129", status < 300, f"a rollback gets {status}")
            note_origin(c, "guest:disk", snapshot, "P122 P129")
        attach(c, "guest:disk")
        must_read(c, "P129", "the volume is read", [])

    statuses = lambda: [api.call(tokens[tenant], "GET", "/volumes")[0] for tenant in TENANTS]
    back_up(c)
    c.do("api-token", "revoke", TENANTS[0])
    c.crash("manager")
    c.start("manager")
    c.verdict("P127", statuses() == [401, 200], f"after a crash, a revoked token and another get {statuses()}")
    lose_state(c)
    restore(c)
    c.start("manager")
    resume(c, "P55", "the manager returns on a back-up")
    c.verdict("P127", statuses() == [401, 401], f"after a restore they get {statuses()}")
    return "P122 P129"


def control_tenants(c: Rig) -> None:
    def exchange(action: str, name: str, at: int, status: int = 200, body: object = None) -> Exchange:
        return Exchange("acme", action, name, 40 * MIB, str(at), at, at + 1, status, body)

    made, seen = exchange("create", "acme:a", 0), exchange("show", "acme:a", 8, body={"size_bytes": 40 * MIB})
    for promise, exchanges in [
        ("P127", [exchange("show", "acme2:a", 0, 404)]),
        ("P127", [exchange("list", "", 0, body={"items": [{"name": "acme2:a"}]})]),
        ("P128", [made, exchange("create", "acme:a@s", 2)]),
        ("P129", [made, seen._replace(status=404, body={})]),
        ("P129", [made, exchange("delete", "acme:a", 2), made._replace(start=4, end=5), seen]),
    ]:
        c.verdict(promise, {found for found, _ in violations(exchanges)} != {promise}, "CONTROL: a planted record")
    set_up(c)
    c.create("plain", size=MIB)
    c.must_end("P7", "every run needs a record")
