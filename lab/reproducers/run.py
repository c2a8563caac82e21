#!/usr/bin/env python3
"""Plays the schedules that once broke a promise on real processes, or that still do. `cargo xtask test` runs it.

Each line of the files `cases/*.txt` is the command of one schedule, which exits with 0 if the promise holds, and with 1
if it is broken. A line of the form `COMMAND => TEXT` belongs to a known issue of the README. It is expected to fail, and
passes only if the command exits with 1 and has printed TEXT. So it fails both on another failure and once the bug is fixed.
`COMMAND =>? TEXT` is for an open bug that is a race. It also passes if the command exits with 0, and is counted as `did not show`.
A schedule that needs what the machine does not allow, such as FUSE, prints why and exits with 77. It is shown as NOT RUN.
So are those in `finds/`, unless root plays them and may make namespaces.
A line may begin with its usual duration, as in `[120 s] COMMAND`. The longest start first, so that none ends long after the rest.

stonework and stonework-lab must be on the PATH. Each schedule gets a temporary directory, and 200 ports from $PORT up.
Where the kernel allows it, each also gets a loopback device and mounts of its own, so that it can run beside other tests.
"""

import argparse
import fcntl
import os
import queue
import re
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
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
FIRST_PORT, PORTS_PER_JOB = 22000, 200

# A schedule has limits of its own. This one only keeps a broken script from holding up the rest for ever.
PATIENCE_SECONDS = 900

CANNOT_RUN = 77

# Only Debian's own interpreter finds the modules of Debian's packages, such as python3-libnbd.
PYTHON = "/usr/bin/python3"

# How many lines of each failure's output are repeated at the end.
LAST_LINES = 8

SIOCSIFFLAGS, IFF_UP = 0x8914, 1


@dataclass
class Case:
    command: str
    expected_text: str
    is_race: bool
    usual_seconds: int

    @staticmethod
    def parse(line: str) -> "Case":
        duration = re.match(r"\[(\d+) s\]", line)
        command, _, expected_text = line[duration.end() if duration else 0 :].partition("=>")
        is_race, usual_seconds = expected_text.startswith("?"), int(duration[1]) if duration else 0
        return Case(command.strip(), expected_text.removeprefix("?").strip(), is_race, usual_seconds)


@dataclass
class Outcome:
    case: Case
    status: int | None
    output: str

    def has_not_shown(self) -> bool:
        return self.case.is_race and self.status == 0

    def failure(self) -> str | None:
        """Why the case has failed, if it has."""
        expected_text = self.case.expected_text
        if self.status is None:
            return f"no end within {PATIENCE_SECONDS} s"
        if self.status == CANNOT_RUN or self.has_not_shown():
            return None
        if not expected_text:
            return f"exit status {self.status}" if self.status else None
        if self.status == 1 and expected_text in self.output:
            return None
        return f"exit status {self.status}, but it is expected to exit with 1 and print `{expected_text}`"


def isolation() -> list[str]:
    """The words before a command that give it a network and mounts of its own, or none if that is not allowed here."""
    words = ["unshare", "--net", "--mount", *["--map-root-user"] * bool(os.geteuid()), sys.executable, __file__, "--inside"]
    is_allowed = shutil.which("unshare") and not subprocess.run([*words, "true"], capture_output=True, check=False).returncode
    return words if is_allowed else []


def run_inside(command: list[str]) -> None:
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    os.execvp(command[0], command)


def play(case: Case, prefix: list[str], ports: queue.Queue[int], kept: Path | None) -> Outcome:
    if case.command.startswith("finds/") and (os.geteuid() or not prefix):
        print(f"{case.command} ... NOT RUN: it needs root and namespaces\n", end="", flush=True)
        return Outcome(case, CANNOT_RUN, "")

    words = shlex.split(case.command)
    command = [*prefix, *([PYTHON, "-B"] if words[0].endswith(".py") else ["bash"]), *words]
    port, began, status = ports.get(), time.monotonic(), None

    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch, tempfile.TemporaryFile() as log:
        environment = {**os.environ, "PORT": str(port), "TMPDIR": scratch, "PYTHONPATH": str(HERE)}
        if kept:
            environment["KEEP"] = "1"
        process = subprocess.Popen(
            command, cwd=HERE, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
        with suppress(subprocess.TimeoutExpired):
            status = process.wait(PATIENCE_SECONDS)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        log.seek(0)
        outcome = Outcome(case, status, log.read().decode(errors="replace"))
        if kept and outcome.failure():
            keep_logs(outcome, Path(scratch), kept)
    ports.put(port)

    duration = f"({time.monotonic() - began:.0f} s)"
    if failure := outcome.failure():
        result = f"FAILED {duration}, {failure}\n{outcome.output[-6000:]}"
    elif status == CANNOT_RUN:
        result = f"NOT RUN: {outcome.output.strip()}"
    elif outcome.has_not_shown():
        result = f"did not show {duration}"
    else:
        result = f"{'fails as expected' if case.expected_text else 'ok'} {duration}"
    print(f"{case.command} ... {result}\n", end="", flush=True)
    return outcome


def keep_logs(outcome: Outcome, scratch: Path, kept: Path) -> None:
    kept.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix=re.sub(r"\W+", "_", outcome.case.command) + "-", dir=kept))
    (directory / "output.txt").write_text(outcome.output)
    for log in scratch.rglob("*.log"):
        shutil.copy(log, directory / "-".join(log.relative_to(scratch).parts))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("filters", nargs="*", default=[""], help="play only the cases whose lines have one of these")
    parser.add_argument("--jobs", type=int, default=max(2, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--cases", type=Path, help="a file of cases to play instead of cases/*.txt")
    parser.add_argument("--repeat", type=int, default=1, help="play each case so many times, and fail if any play fails")
    parser.add_argument("--logs", type=Path, help="a directory in which to keep the nodes' logs of each failure")
    arguments = parser.parse_args()
    os.environ["PATH"] = os.pathsep.join(map(os.path.abspath, os.get_exec_path()))

    if arguments.cases and not arguments.cases.is_file():
        parser.error(f"there is no file {arguments.cases}")
    files = [arguments.cases] if arguments.cases else sorted(HERE.glob("cases/*.txt"))
    lines = [line for file in files for line in file.read_text().splitlines()]
    lines = [line for line in lines if line.strip() and not line.startswith("#")]
    cases = [Case.parse(line) for line in lines if any(text in line for text in arguments.filters)]
    if not cases:
        sys.exit(f"error: no case has {' or '.join(arguments.filters)} in its line\nhint: see {arguments.cases or HERE / 'cases'}")
    cases.sort(key=lambda case: -case.usual_seconds)

    prefix, ports = isolation(), queue.Queue[int]()
    for job in range(arguments.jobs):
        ports.put(FIRST_PORT + job * PORTS_PER_JOB)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        outcomes = list(pool.map(lambda case: play(case, prefix, ports, arguments.logs), cases * arguments.repeat))

    failed = [outcome for outcome in outcomes if outcome.failure()]
    not_run = sum(outcome.status == CANNOT_RUN for outcome in outcomes)
    not_shown = sum(outcome.has_not_shown() for outcome in outcomes)
    passed = len(outcomes) - len(failed) - not_run - not_shown
    print(f"reproducers: {passed} passed, {len(failed)} failed, {not_shown} did not show, {not_run} not run")
    for outcome in failed:
        last = [line[:600] for line in outcome.output.splitlines() if line.strip(" ^~")][-LAST_LINES:]
        print(f"FAILED: {outcome.case.command}: {outcome.failure()}", *last, sep="\n    ")
    sys.exit(int(bool(failed)))


if __name__ == "__main__":
    run_inside(sys.argv[2:]) if sys.argv[1:2] == ["--inside"] else main()
