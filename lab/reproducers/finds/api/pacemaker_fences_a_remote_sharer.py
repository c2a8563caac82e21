#!/usr/bin/env python3
"""A real Corosync and Pacemaker, set up as the manual says, fence a remote sharer through `fence_stonework`.

The fence must fail for a mistyped gateway, and while too few servers run to store it. Once `stonith_admin` has reported
success, the sharer must write no more, and the other sharer must carry on. $STONEWORK_PACEMAKER is a directory with the
contents of Pacemaker's packages, which are laid over /usr in this script's own mount namespace.
"""

import os
import re
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from api_kit import ApiCluster
from outcome import playing
from rig import Nbd, say, verdict
from tls import TlsNbd, expect_proxies

ROOT, VOLUME = Path(__file__).resolve().parents[4], "k8s:quorum"
COROSYNC = """totem {\nversion: 2\ncluster_name: test\ncrypto_cipher: none\ncrypto_hash: none\n}
nodelist {\nnode {\nname: node1\nnodeid: 1\nring0_addr: 127.0.0.1\n}\n}
quorum {\nprovider: corosync_votequorum\n}
logging {\nto_stderr: yes\nto_syslog: no\n}
system {\nsched_rr: no\nmove_to_root_cgroup: no\n}
"""


def run(*words: str) -> subprocess.CompletedProcess:
    return subprocess.run(words, capture_output=True, text=True, check=False, timeout=200)


def install(scratch: Path) -> None:
    """Only this script's processes see any of it."""
    assert os.readlink("/proc/self/ns/mnt") != os.readlink(f"/proc/{os.getppid()}/ns/mnt"), "run.py must play this"
    (scratch / "usr/sbin").mkdir(parents=True)
    shutil.copy(ROOT / "deploy/pacemaker/fence_stonework", scratch / "usr/sbin")
    (scratch / "etc/corosync").mkdir(parents=True)
    (scratch / "etc/corosync/corosync.conf").write_text(COROSYNC)
    for file, line in ("passwd", "hacluster:x:189:189::/:/bin/false\n"), ("group", "haclient:x:189:\n"):
        (scratch / "etc" / file).write_text(line + Path("/etc", file).read_text())

    layers = {"/usr": f"{scratch}/usr:{os.environ['STONEWORK_PACEMAKER']}/usr:/usr", "/etc": f"{scratch}/etc:/etc"}
    for target, lower in layers.items():
        subprocess.run(["mount", "-t", "overlay", "overlay", "-o", f"lowerdir={lower}", target], check=True)
    for target in "/var/lib", "/var/log", "/run", "/dev/shm":
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", target], check=True)
    for directory in "/var/lib/corosync", "/var/log/pacemaker", *(f"/var/lib/pacemaker/{it}" for it in ("cib", "pengine", "cores")):
        Path(directory).mkdir(parents=True)
        os.chown(directory, 189, 189)
    os.environ["PATH"] += ":/usr/sbin"


def start_pacemaker(c: ApiCluster) -> None:
    # Pacemaker's daemons leave their parent's process group, so a PID namespace ends them together.
    script = "corosync -f & until corosync-quorumtool -s; do sleep 0.1; done; pacemakerd & wait"
    os.environ["PCMK_stderr"] = "1"
    with open(f"{c.d}/pacemaker.log", "w") as log:
        words = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c", script]
        c.p["pacemaker"] = subprocess.Popen(words, stdout=log, stderr=log)

    resource = re.findall("(?s)<primitive .*?</primitive>", (ROOT / "docs/SHARED-VOLUMES.md").read_text())[0]
    values = {
        "api": f"https://127.0.0.1:{c.port + 51},https://127.0.0.1:{c.port + 50}",
        "token_file": f"{c.d}/controller.token",
        "ca_file": f"{c.d}/api.pem",
        "volumes": VOLUME,
        "pcmk_host_map": "node1:g1;node2:g0;node3:typo",
    }
    for name, value in values.items():
        resource = re.sub(f'name="{name}" value="[^"]*"', f'name="{name}" value="{value}"', resource)
    resource = resource.replace("</instance_attributes>", '<nvpair id="wait" name="wait" value="3"/></instance_attributes>')
    c.wait(lambda: not run("cibadmin", "--create", "--scope", "resources", "--xml-text", resource).returncode, 120)
    c.wait(lambda: "stonework" in run("stonith_admin", "--list", "node2").stdout, 120)


def fences(node: str, how: str = "--fence") -> bool:
    result = run("stonith_admin", how, node, "--timeout", "20")
    say(how, node, result.returncode, result.stdout.strip(), result.stderr.strip())
    return not result.returncode


def case() -> str | None:
    with ApiCluster(gateways=2, tcp=True) as c:
        install(Path(c.d, "root"))
        expect_proxies(c)
        c.sh("volume", "create", VOLUME, "--size", "16M")
        uris = [c.attach(VOLUME, gateway, "--mode", "shared") for gateway in (0, 1)]
        remote, survivor = TlsNbd(uris[0]), Nbd(uris[1])
        assert not remote.write(0, b"A" * 4096)

        start_pacemaker(c)
        assert "fence_stonework" in run("stonith_admin", "--list-installed").stdout
        assert 'name="volumes"' in run("stonith_admin", "--metadata", "--agent", "fence_stonework").stdout
        c.wait(lambda: "Started" in run("crm_mon", "--one-shot").stdout, 120)
        if fences("node3"):
            return "a gateway that does not exist counts as fenced"
        assert not remote.write(0, b"B" * 4096)

        # The gateway never hears of its fence, so only the servers can stop it.
        c.pause("g0", "s0", "s1", "s2", "s3")
        if fences("node2"):
            return "a fence that the servers have not stored counts as done"
        c.resume("s0", "s1", "s2", "s3")
        c.wait(lambda: fences("node2", "--reboot"))
        assert not survivor.write(0, b"S" * 4096)
        c.pause("manager")
        c.resume("g0")
        remote.s.settimeout(3)
        with suppress(EOFError, OSError):
            if not remote.write(0, b"C" * 4096):
                return "a fenced sharer's write is acknowledged"
        c.resume("manager")
        if survivor.read(0, 4096) != b"S" * 4096:
            return "a fenced sharer has undone a survivor's write"

        c.wait(lambda: fences("node2", "--unfence"))
        uri = re.findall(r"nbds://\S+", c.sh("volume", "show", VOLUME))[0]
        assert uri != uris[0] and not TlsNbd(uri).write(0, b"D" * 4096)
        return None


if "STONEWORK_PACEMAKER" not in os.environ:
    print("$STONEWORK_PACEMAKER does not name the unpacked packages of Pacemaker")
    sys.exit(77)
with playing():
    wrong = case()
verdict(wrong, wrong or "a fence that does not hold")
