"""What the scripts about a gateway's clients have in common."""

import re
import select
import shutil
import subprocess
import sys
import time
import traceback

from releases import THIS, MixedCluster, connect
from rig import READ, Nbd
from tunnel import required_tls

IS_CONTROL = "control" in sys.argv[1:]


class Site(MixedCluster):
    """A cluster that also ends the successors and the clients that a script has started."""

    def __init__(self, **options):
        self.others = []
        super().__init__(**options)

    def start_successor(self, name, build=THIS):
        self.others.append(super().start_successor(name, build))
        return self.others[-1]

    def spawn(self, *words, **options):
        self.others.append(subprocess.Popen([*map(str, words)], **options))
        return self.others[-1]

    def require_tls(self, name="g0"):
        """Gives the gateway the settings that GUESTS.md asks for if a proxy may stand before it."""
        self.kill(name)
        self.edit(name, lambda text: f"{required_tls(self.d)}\n" + text.replace("behind_proxy = false", ""))
        self.start(name)

    def __exit__(self, *arguments):
        for process in self.others:
            process.kill()
            process.wait()
        super().__exit__(*arguments)


def finish(story):
    """`story` returns what has gone wrong, or None."""
    try:
        bug = story()
    except Exception:  # noqa: BLE001 - any failure of the set-up has an exit status of its own
        traceback.print_exc()
        print("could not set the case up")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "the promise holds")
    sys.exit(1 if bug else 0)


def holds_within(seconds, test):
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def hold_up_a_reload(c, uri):
    """Starts a successor of g0, which gets every volume but this one: its client is paused, with a large reply unread."""
    paused = connect(uri)
    paused.s.sendall(Nbd.head(READ, 0, 32 << 20) * 2)
    time.sleep(0.5)
    successor = c.start_successor("g0")
    c.wait(lambda: "the handover waits for" in c.log("g0"))
    return paused, successor


class QemuIo:
    """QEMU's own NBD client, with the `reconnect-delay` of GUESTS.md."""

    def __init__(self, c, uri, reconnects=True):
        options = qemu_options(c, uri, ",reconnect-delay=86400" * reconnects)
        self.process = c.spawn("qemu-io", *options, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0)
        assert self.answer(30) == "", "QEMU cannot open the disk"

    def answer(self, seconds):
        """What the last command has printed, or None if it has not ended."""
        output, end = b"", time.monotonic() + seconds
        while not output.endswith(b"qemu-io> "):
            if not select.select([self.process.stdout], [], [], max(0, end - time.monotonic()))[0]:
                return None
            if not (part := self.process.stdout.read(4096)):
                return output.decode() or "QEMU has exited"
            output += part
        return output.decode().removesuffix("qemu-io> ")

    def run(self, command, seconds=30):
        self.process.stdin.write(f"{command}\n".encode())
        return self.answer(seconds)


def qemu_options(c, uri, more=""):
    if found := re.fullmatch(r"nbd\+unix:///([\w-]+)\?socket=(.*)", uri):
        return ["--image-opts", f"driver=nbd,server.type=unix,server.path={found[2]},export={found[1]}{more}"]
    scheme, host, port, name = re.fullmatch(r"(nbds?)://(.*):(\d+)/([\w-]+)", uri).groups()
    image = f"driver=nbd,host={host},port={port},export={name}{more}"
    if scheme == "nbd":
        return ["--image-opts", image]
    shutil.copy(f"{c.d}/certificate.pem", f"{c.d}/ca-cert.pem")
    credentials = f"tls-creds-x509,id=tls,dir={c.d},endpoint=client,verify-peer=off"
    return ["--object", credentials, "--image-opts", f"{image},tls-creds=tls"]
