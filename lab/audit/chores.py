"""Stories of an operator's chores."""

import json
import random
import shutil
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from signal import SIGCONT, SIGSTOP


def tokens(c):
    with c.phase("tokens", "steady"):
        token = c.do("token", "admin", "ann")
        with ThreadPoolExecutor(8) as pool:
            codes = list(pool.map(lambda i: c.attempt("join", token, "--dir", f"ann{i}").returncode, range(8)))
        c.expect(codes.count(0) == 1, "of eight who race with one token, one joins")
        ann = f"ann{codes.index(0)}/admin.toml"
        c.kill("manager")
        c.start("manager")
        c.heal()
        c.expect_refusal("a used token stays used", "join", token, "--dir", "late")
        brief = c.do("token", "client", "brief", "--expires-in", "1s")
        time.sleep(2.5)
        c.expect_refusal("a token expires", "join", brief, "--dir", "brief")
        client = c.do("token", "client", "app")
        c.attempt("join", client.replace(".client.", ".admin."), "--dir", "upstart")
        c.expect(
            all(n["role"] == "client" for n in c.ask("node", "list") if n["name"] == "app"),
            "a token's role cannot be raised",
        )
        withdrawn, orphan = c.do("token", "client", "withdrawn"), c.do("token", "admin", "orphan", admin=ann)
        c.do("revoke", "withdrawn")
        c.do("revoke", "ann")
        c.expect_refusal("a revoked token", "join", withdrawn, "--dir", "withdrawn")
        c.expect_refusal("a revoked admin's token", "join", orphan, "--dir", "orphan")
        c.expect_refusal("a revoked admin", "volume", "list", admin=ann)
        for name, key in ("g0", "gateway.key"), ("s0", "servers/s0.key"):
            shutil.copy(c.directory / c.admin, c.directory / name)
            c.edit(f"{name}/admin.toml", "admin.key", key)
            c.expect_refusal(f"{name}'s key is no admin's", "token", "admin", "thief", admin=f"{name}/admin.toml")
        keys = list(c.directory.rglob("*.key"))
        c.expect(all(key.stat().st_mode & 0o077 == 0 for key in keys), f"all {len(keys)} key files are private")


def rolling_restart(c):
    with c.phase("rolling restart", "steady"):
        c.stop("manager")
        c.start("manager")
        for name in c.servers:
            c.do("server", "can-stop", name, "--wait", 60)
            c.stop(name)
            other = "s1" if name == "s0" else "s0"
            c.expect(c.attempt("server", "can-stop", other).returncode, f"{other} cannot stop while {name} is stopped")
            c.start(name)
        c.heal()
        c.signal(SIGSTOP, "s0")
        c.expect(c.attempt("server", "can-stop", "s1").returncode, "s1 cannot stop just after s0 has frozen")
        c.signal(SIGCONT, "s0")
        c.expect_refusal("more than f cannot stop together", "server", "can-stop", *c.servers[: c.f + 1])
    with c.phase("gateways restarted", "patient"):
        for name in "g0", "g1":
            c.stop(name)
            c.start(name)
            c.settle()


def change_key(c, name):
    """Leaves the old key and configuration in NAME-old."""
    token = c.do("token", "new-key", name)
    c.stop(name)
    shutil.copytree(c.directory / name, c.directory / f"{name}-old")
    c.do("join", token, "--dir", name)
    c.commands[f"{name}-old"] = [*c.commands[name][:-1], c.commands[name][-1].replace(name, f"{name}-old", 1)]


def new_keys(c):
    with c.phase("a server's new key", "steady"):
        c.do("server", "can-stop", "s3", "--wait", 60)
        change_key(c, "s3")
        c.edit(c.config("s3-old"), "/s3/data", "/s3-old/data")
        c.start("s3-old")
        c.expect(
            c.attempt("status", "--wait-ok", 8).returncode, "the old key, on a copy of the disk, does not pass for s3"
        )
        c.end(9, "s3-old")
        c.start("s3")
        c.heal()
    with c.phase("a gateway's new key", "patient"):
        change_key(c, "g0")
        c.start("g0-old")
        time.sleep(3)
        c.expect(not c.qemu_io("g0", "shared", "read 0 4k", flags=["-r"]), "the old key serves nothing")
        c.end(9, "g0-old")
        c.start("g0")
        c.settle()


def attachments(c):
    with c.phase("attachments", "steady"):
        c.do("volume", "create", "moved", "--size", "16M", "--code", c.code)
        c.attach("moved", "g0")
        c.expect(
            c.qemu_io("g0", "moved", "write -P 1 0 8M", "write -P 2 100 7", "read -P 2 100 7", "read -P 0 8M 8M"),
            "odd writes",
        )
        c.expect_refusal("a second writer", "volume", "attach", "moved", "--node", "g1")
        c.expect_refusal("deleting what is attached", "volume", "delete", "moved")
        c.expect_refusal("shrinking", "volume", "resize", "moved", "--size", "8M")
        c.attach("moved", "g1", "--standby")
        for value in 3, 4, 5:
            wrote = c.qemu_io("g0", "moved", f"write -P {value} {value * 3}M 64k")
            c.expect(
                wrote and c.qemu_io("g1", "moved", f"read -P {value} {value * 3}M 64k", "flush"),
                "a standby reads and flushes beside the holder",
            )
        c.kill("manager")
        c.expect(c.qemu_io("g1", "moved", "read -P 1 0 64"), "a standby reads while the manager is away")
        c.expect(c.qemu_io("g0", "moved", "write -P 6 0 4k"), "and the holder writes")
        c.start("manager")
        c.heal()
        c.do("volume", "detach", "moved", "--node", "g1")
        c.expect(c.qemu_io("g0", "moved", "write -P 6 0 4k"), "a cancelled migration leaves the holder")
        c.attach("moved", "g1", "--mode", "read-only")
        c.expect(c.qemu_io("g1", "moved", "read -P 6 0 4k", flags=["-r"]), "a reader reads")
        c.expect(not c.qemu_io("g1", "moved", "write 0 4k"), "a reader cannot write")
        c.do("volume", "resize", "moved", "--size", "64M")
        c.expect_soon(
            lambda: c.qemu_io("g0", "moved", "read -P 0 16M 48M", "read -P 6 0 4k"), "a volume grows by zeros"
        )
        c.do("volume", "detach", "moved")
        c.expect(not c.qemu_io("g0", "moved", "write 0 4k"), "a detached gateway cannot write")
        c.do("volume", "delete", "moved")
        c.do("volume", "create", "moved", "--size", "16M", "--code", c.code)
        c.attach("moved", "g0")
        c.expect(c.qemu_io("g0", "moved", "read -P 0 0 16M"), "a new volume of an old name is zeros")


def addresses(c):
    """An address opens one attachment for as long as that lasts, and nothing else opens it."""

    def opens(export, gateway="g0"):
        uri = f"nbd://{c.addresses[gateway]}/{export}"
        return not c.run("timeout", 60, "qemu-io", "-f", "raw", "-r", "-c", "read 0 4k", uri).returncode

    def attach(gateway, *flags):
        c.attach("private", gateway, *flags)
        return c.export(gateway, "private")

    def create():
        c.do("volume", "create", "private", "--size", "8M", "--code", c.code)

    with c.phase("addresses", "patient"):
        create()
        first = attach("g0")
        c.expect(opens(first), "an address opens its volume")
        near_miss = first[:-1] + ("1" if first.endswith("0") else "0")
        c.expect(not any(map(opens, ["private", "", first[:-1], near_miss])), "its name and near misses do not")
        c.expect(not opens(first, "g1"), "nor does it at another gateway")
        host, port = c.addresses["g0"].split(":")
        listing = c.run("qemu-nbd", "--list", "-b", host, "-p", port).stdout
        c.expect("shared" in listing and "private" not in listing and first not in listing, "it is not listed")

        c.kill("g0", "manager")
        c.start("g0", "manager")
        c.expect_soon(lambda: opens(first), "it outlives its gateway and the manager", 120)

        ended = [first]
        for how, end in {
            "a takeover": lambda: attach("g1", "--force"),
            "a detach": lambda: c.do("volume", "detach", "private"),
            "a change of mode": lambda: attach("g0", "--mode", "shared", "--force"),
            "a deletion": lambda: (c.do("volume", "delete", "private", "--force"), create()),
        }.items():
            end()
            ended.append(attach("g0", "--force"))
            c.expect(opens(ended[-1]) and not any(map(opens, ended[:-1])), f"after {how}, only the new address works")

        texts = [file.read_text(errors="replace") for file in c.directory.glob("[gm]*.log")]
        texts += [c.run("curl", "-s", url).stdout for url in (f"{c.metrics['g0']}/metrics", c.web)]
        c.expect(not any(address in text for address in ended for text in texts), "no log or metric has an address")
        c.do("volume", "delete", "private", "--force")
        c.settle()


def limits(c):
    def seconds_for(count, size):
        began = time.monotonic()
        c.run(
            "qemu-img",
            "bench",
            "-f",
            "raw",
            "-w",
            "-d",
            16,
            "-c",
            count,
            "-s",
            size,
            c.uri("g0", "limited"),
            check=True,
        )
        return time.monotonic() - began

    with c.phase("limits", "steady"):
        c.do("volume", "create", "limited", "--size", "16M", "--code", c.code, "--iops", 200)
        c.attach("limited", "g0")
        c.expect(9 < (took := seconds_for(2000, "4k")) < 12, f"2,000 writes at 200 a second take {took:.1f} s")
        c.do("volume", "limit", "limited", "--iops", "off", "--bandwidth", "4M")
        time.sleep(2)
        c.expect(9 < (took := seconds_for(640, "64k")) < 12, f"40 MiB at 4 MiB a second take {took:.1f} s")


def images(c):
    image = random.randbytes(5 << 20) + bytes(40 << 20) + random.randbytes((3 << 20) + 512)
    (c.directory / "in.raw").write_bytes(image)

    def exports(expected):
        c.do("volume", "export", "image", "out.raw", "--overwrite")
        return (c.directory / "out.raw").read_bytes() == expected.ljust(64 << 20, b"\0")

    with c.phase("import and export", "steady"):
        c.kill("s4")
        c.do("volume", "import", "image", "in.raw", "--create", "--size", "64M", "--code", c.code)
        c.expect(exports(image), "an image comes back as it was, with a server down")
        c.start("s4")
        c.expect((c.directory / "out.raw").stat().st_blocks * 512 < 10 << 20, "the export is thin")
        c.expect_refusal("importing over data", "volume", "import", "image", "in.raw")
        c.expect_refusal("exporting over a file", "volume", "export", "image", "in.raw")
        c.expect_refusal("exporting what is being written", "volume", "export", "small", "small.raw")
        c.expect_refusal(
            "importing into what is attached", "volume", "import", "small", "g0/gateway.toml", "--raw", "--overwrite"
        )
        c.run("qemu-img", "create", "-f", "qcow2", "in.qcow2", "1M")
        c.expect_refusal("a qcow2 file", "volume", "import", "image", "in.qcow2", "--overwrite")
        with open(c.directory / "huge.raw", "wb") as huge:
            huge.truncate(65 << 20)
        c.expect_refusal("an image that is too large", "volume", "import", "image", "huge.raw", "--overwrite")
        c.expect(exports(image) and (c.directory / "in.raw").read_bytes() == image, "the refusals lost nothing")
        subprocess.run(
            ["stonework", "volume", "--config", c.admin, "import", "image", "-", "--overwrite", "--length", "5000"],
            cwd=c.directory,
            input=image[:5000],
            check=True,
        )
        c.expect(exports(image[:5000]), "--overwrite leaves nothing of the old image")
        command = [
            "stonework",
            "volume",
            "--config",
            c.admin,
            "import",
            "half",
            "-",
            "--create",
            "--size",
            "64M",
            "--code",
            c.code,
        ]
        with subprocess.Popen(command, cwd=c.directory, stdin=subprocess.PIPE) as copy:
            copy.stdin.write(image[: 20 << 20])
            c.expect_refusal("attaching half an image", "volume", "attach", "half", "--node", "g0")
            copy.kill()
        [left] = [it["name"] for it in c.ask("volume", "list") if "half" in it["name"]]
        c.expect(left.startswith("unfinished-"), "half an image does not have the volume's name")
        c.expect_soon(
            lambda: not c.ask("volume", "show", left)["attachments"], "a killed import is detached within 30 s"
        )
        c.heal()


def luks(c):
    """The same bytes go to a plain volume too, to show that the search would find them."""

    def is_on_a_disk(byte):
        files = (file for name in c.servers for file in c.disk(name).rglob("*") if file.is_file())
        for file in files:
            with suppress(FileNotFoundError):
                if bytes([byte]) * 128 in file.read_bytes():
                    return True
        return False

    with c.phase("LUKS", "steady"):
        for volume in "secret", "open":
            c.do("volume", "create", volume, "--size", "64M", "--code", c.code, "--no-encryption")
            c.attach(volume, "g0")
        key, uri = ["--object", "secret,id=key,data=sesame"], c.uri("g0", "secret")
        # qemu-img gives up if its timing of the hash ends within one tick of the kernel, as that of SHA-256 can.
        c.run("qemu-img", "create", "-f", "luks", *key, "-o", "key-secret=key,iter-time=10,hash-alg=ripemd160", uri, "32M", check=True)
        host, port = c.addresses["g0"].split(":")
        export = c.export("g0", "secret")
        image = f"driver=luks,key-secret=key,file.driver=nbd,file.host={host},file.port={port},file.export={export}"
        disk = ["qemu-io", *key, "--image-opts", image, "-c"]
        c.run(*disk, "write -P 0xa7 512 8M", check=True)
        c.kill("s2")
        c.expect(not c.run(*disk, "read -P 0xa7 512 8M").returncode, "LUKS reads back with a server down")
        c.start("s2")
        c.expect(not is_on_a_disk(0xA7), "no server holds what LUKS was given")
        c.expect(c.qemu_io("g0", "open", "write -P 0xa7 512 8M") and is_on_a_disk(0xA7), "without LUKS, they do")
        c.heal()


def logins(c):
    def certify(name, *signer):
        subject = ["-subj", f"/CN={name}", "-addext", "subjectAltName=IP:127.0.0.1", *signer]
        c.run(
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-keyout",
            f"g2/{name}.key",
            "-out",
            f"g2/{name}.pem",
            *subject,
            check=True,
        )

    def is_served(certificate):
        with suppress(OSError), socket.create_connection(c.addresses["g2"].split(":"), 5) as plain:
            plain.recv(18)
            plain.sendall(b"\0\0\0\3")
            link = plain
            if certificate is not None:
                plain.sendall(b"IHAVEOPT\0\0\0\5\0\0\0\0")
                plain.recv(20)
                files = {
                    "certfile": c.directory / f"g2/{certificate}.pem",
                    "keyfile": c.directory / f"g2/{certificate}.key",
                }
                link = ssl._create_unverified_context(**files if certificate else {}).wrap_socket(plain)
            link.sendall(b"IHAVEOPT\0\0\0\1\0\0\0\6shared")
            return link.recv(8) == (32 << 20).to_bytes(8, "big")
        return False

    with c.phase("certificates and logins", "steady"):
        c.join("gateway", "g2")
        c.do("volume", "attach", "shared", "--node", "g2", "--mode", "read-only")
        c.stop("g2", "manager")
        certify("ca")
        for name in "gate", "guest":
            certify(name, "-CA", "g2/ca.pem", "-CAkey", "g2/ca.key", "-addext", "basicConstraints=CA:FALSE")
        certify("stranger", "-addext", "basicConstraints=CA:FALSE")
        with open(c.config("g2"), "a") as file:
            print('\n[tls]\ncertificate_file = "gate.pem"\nkey_file = "gate.key"\nclient_ca_file = "ca.pem"', file=file)
        login = next(
            line
            for line in c.run("stonework", "login", "ann", input="open sesame now\n").stdout.splitlines()
            if "argon2" in line
        )
        c.edit(c.config("manager"), r"^\[web\]", f"[web]\n{login}")
        c.start("manager", "g2")
        c.expect_soon(lambda: is_served("guest"), "a gateway serves a guest with a certificate")
        c.expect(
            not any(map(is_served, [None, "", "stranger"])), "and none without TLS, without one, or with a stranger's"
        )
        opens = [
            not c.run("curl", "-sf", "-u", user, c.web).returncode for user in ("ann:open sesame now", "ann:guess", ":")
        ]
        c.expect(opens == [True, False, False], f"the page opens to the right password alone {opens}")
        c.heal()


def revocations(c):
    seats = lambda name: sum(server["groups"] for server in c.ask("server", "list") if server["name"] == name)
    with c.phase("add, drain, revoke, give up", "steady"):
        c.join("server", "s99")
        c.expect_soon(lambda: seats("s99") > 0, "a new server takes its share", 60)
        c.expect_refusal("removing a server that holds data", "server", "remove", "s5")
        c.do("server", "drain", "s5")
        c.stop("s5")
        c.do("server", "remove", "s5")
        c.heal()
        c.do("revoke", "s6")
        c.heal()
        c.expect(seats("s6") == 0, "a revoked server that runs on has no seats")
        c.end(9, "s6")
        c.kill("s7")
        c.do("server", "remove", "s7", "--force", "--wait")
        c.heal()
    with c.phase("a gateway revoked", "any"):
        c.do("volume", "detach", "moved")
        c.attach("moved", "g1")
        c.signal(SIGSTOP, "g1")
        c.do("revoke", "g1")
        # It never hears of that from the manager, so only the servers can stop it.
        c.kill("manager")
        c.signal(SIGCONT, "g1")
        c.expect(not c.qemu_io("g1", "moved", "write 0 4k"), "a revoked gateway cannot write")
        c.expect(not c.qemu_io("g1", "shared", "read 0 4M", flags=["-r"]), "nor read")
        c.end(9, "g1")
        c.start("manager")
        c.settle()
    with c.phase("after revocations", "steady"):
        c.expect("g1" not in json.dumps(c.ask("volume", "list")), "it has no attachments")
