#!/usr/bin/env python3
"""Plays the schedules that once broke a promise on real processes, or that still do. `cargo xtask test` runs it.

Each line of the files `cases/*.txt` is the command of one schedule, which exits with 0 if the promise holds, and with 1
if it is broken. A line of the form `COMMAND => TEXT` belongs to an open bug of docs/BUGS.md. It is expected to fail, and
passes only if the command exits with 1 and has printed TEXT. So it fails both on another failure and once the bug is fixed.
A schedule that needs what the machine does not allow, such as FUSE, prints why and exits with 77. It is shown as NOT RUN.

stonework and stonework-lab must be on the PATH. Each schedule gets a temporary directory, and 200 ports from $PORT up.
Where the kernel allows it, each also gets a loopback device of its own, so that it can run beside other tests.
"""

import argparse
import fcntl
import os
import queue
import shlex
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
FIRST_PORT, PORTS_PER_JOB = 22000, 200

# A schedule has limits of its own. This one only keeps a broken script from holding up the rest for ever.
PATIENCE_SECONDS = 900

CANNOT_RUN = 77

SIOCSIFFLAGS, IFF_UP = 0x8914, 1


def isolation():
    """The words before a command that give it a network of its own, or none if that is not allowed here."""
    words = ["unshare", "--net", *["--map-root-user"] * bool(os.geteuid()), sys.executable, __file__, "--inside"]
    is_allowed = shutil.which("unshare") and not subprocess.run([*words, "true"], capture_output=True).returncode
    return words if is_allowed else []


def run_inside(command):
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    os.execvp(command[0], command)


def play(line, prefix, ports):
    """Returns whether the case has passed, or None if this machine cannot play it."""
    command, _, expected = (part.strip() for part in line.partition("=>"))
    words = shlex.split(command)
    interpreter = [sys.executable, "-B"] if words[0].endswith(".py") else ["bash"]
    port, began = ports.get(), time.monotonic()

    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch, tempfile.TemporaryFile() as log:
        environment = {**os.environ, "PORT": str(port), "TMPDIR": scratch}
        process = subprocess.Popen(
            [*prefix, *interpreter, *words], cwd=HERE, env=environment, stdout=log, stderr=log, start_new_session=True
        )
        try:
            code = process.wait(PATIENCE_SECONDS)
        except subprocess.TimeoutExpired:
            code = None
        try:
            os.killpg(process.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
        log.seek(0)
        output = log.read().decode(errors="replace")
    ports.put(port)

    if code == CANNOT_RUN:
        print(f"{command} ... NOT RUN: {output.strip()}", flush=True)
        return None

    has_passed = (code == 1 and expected in output) if expected else code == 0
    word = "FAILED" if not has_passed else "fails as expected" if expected else "ok"
    details = "" if has_passed else f", exit status {code}\n{output[-6000:]}"
    print(f"{command} ... {word} ({time.monotonic() - began:.0f} s){details}", flush=True)
    return has_passed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("filters", nargs="*", default=[""], help="play only the cases whose lines have one of these")
    parser.add_argument("--jobs", type=int, default=max(2, len(os.sched_getaffinity(0)) // 2))
    arguments = parser.parse_args()
    os.environ["PATH"] = os.pathsep.join(map(os.path.abspath, os.get_exec_path()))

    lines = [line for file in sorted(HERE.glob("cases/*.txt")) for line in file.read_text().splitlines()]
    cases = [line for line in lines if line.strip() and not line.startswith("#")]
    cases = [line for line in cases if any(text in line for text in arguments.filters)]

    prefix, ports = isolation(), queue.Queue()
    for job in range(arguments.jobs):
        ports.put(FIRST_PORT + job * PORTS_PER_JOB)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(lambda line: play(line, prefix, ports), cases))

    print(f"reproducers: {results.count(True)} passed, {results.count(False)} failed, {results.count(None)} not run")
    sys.exit(int(False in results))


if __name__ == "__main__":
    run_inside(sys.argv[2:]) if sys.argv[1:2] == ["--inside"] else main()
