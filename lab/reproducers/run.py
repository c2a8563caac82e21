#!/usr/bin/env python3
"""Plays the schedules that once broke a promise on real processes, or that still do. `cargo xtask test` runs it.

Each line of the files `cases/*.txt` is the command of one schedule, which exits with 0 if the promise holds, and with 1
if it is broken. A line of the form `COMMAND => TEXT` belongs to a known issue of the README. It is expected to fail, and
passes only if the command exits with 1 and has printed TEXT. So it fails both on another failure and once the bug is fixed.
An open bug that shows only at some loads of the machine has `COMMAND ~> TEXT`. That may also exit with 0, and says which it got.
Any case fails if one of Stonework's processes panics in it, whatever its exit status and whatever is expected of it.
A schedule that needs what the machine does not allow, such as FUSE, prints why and exits with 77. It is shown as NOT RUN.
So are those in `finds/`, unless root plays them and may make namespaces. With --skip-nothing, as in CI, such a case fails.
A line may begin with its usual duration, as in `[120 s] COMMAND`. The longest start first, so that none ends long after the rest.

stonework and stonework-lab must be on the PATH. Each schedule gets a temporary directory, and 200 ports from $PORT up.
Where the kernel allows it, each also gets a loopback device, mounts and a disk of its own, so that it can run beside other tests.
"""

import argparse
import os
import queue
import random
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from sandbox import Sandbox, pinned

HERE = Path(__file__).resolve().parent
FIXED = HERE / "finds/fixed.txt"
FIRST_PORT, PORTS_PER_JOB = 22000, 200

# A schedule has limits of its own. This one only keeps a broken script from holding up the rest for ever.
PATIENCE_SECONDS = 900

CANNOT_RUN = 77

# Only Debian's own interpreter finds the modules of Debian's packages, such as python3-libnbd.
PYTHON = "/usr/bin/python3"

# How many lines of each failure's output are repeated at the end.
LAST_LINES = 8

CORES_PER_JOB = 2

# What a new case must pass before it joins cases/*.txt.
TRIAL_PLAYS, TRIAL_BUSY_LOOPS = 50, 4


@dataclass
class Case:
    command: str
    expected_text: str
    usual_seconds: int
    depends_on_load: bool

    @staticmethod
    def parse(line: str) -> "Case":
        duration = re.match(r"\[(\d+) s\]", line)
        depends_on_load = "~>" in line
        command, _, expected_text = line[duration.end() if duration else 0 :].partition("~>" if depends_on_load else "=>")
        return Case(command.strip(), expected_text.strip(), int(duration[1]) if duration else 0, depends_on_load)


@dataclass
class Outcome:
    case: Case
    status: int | None
    output: str
    # The crash reports of the processes that have panicked.
    panics: list[str]
    may_be_skipped: bool

    def was_skipped(self) -> bool:
        return self.status == CANNOT_RUN and not self.failure()

    def failure(self) -> str | None:
        """Why the case has failed, if it has."""
        expected_text = self.case.expected_text
        if self.panics:
            return f"a process has panicked: {' '.join(' '.join(self.panics).split())[:600]}"
        if self.status is None:
            return f"no end within {PATIENCE_SECONDS} s"
        if self.status == CANNOT_RUN:
            return None if self.may_be_skipped else "this machine cannot run it, and no case may be skipped"
        if not expected_text:
            return f"exit status {self.status}" if self.status else None
        if self.status == 1 and expected_text in self.output or self.status == 0 and self.case.depends_on_load:
            return None
        return f"exit status {self.status}, but it is expected to exit with 1 and print `{expected_text}`"


@dataclass
class Job:
    """What a case has to itself while it is played."""

    port: int
    cores: list[int]


def execute(case: Case, sandbox: Sandbox, job: Job, arguments: argparse.Namespace) -> Outcome:
    if case.command.startswith("finds/") and (os.geteuid() or not sandbox.prefix):
        return Outcome(case, CANNOT_RUN, "it needs root and namespaces", [], not arguments.skip_nothing)

    words = shlex.split(case.command)
    command = [*sandbox.prefix, *([PYTHON, "-B"] if words[0].endswith(".py") else ["bash"]), *words]
    if arguments.own_cores or arguments.trial:
        command = [*pinned(job.cores, TRIAL_BUSY_LOOPS * arguments.trial), *command]
    status = None

    with sandbox.scratch() as scratch, tempfile.TemporaryDirectory() as crashes, tempfile.TemporaryFile() as log:
        # Some cases run nodes under other accounts.
        os.chmod(crashes, 0o1777)
        environment = {**os.environ, "PORT": str(job.port), "TMPDIR": str(scratch), "PYTHONPATH": str(HERE)}
        environment["STONEWORK_CRASH_DIR"] = crashes
        if arguments.logs:
            environment["KEEP"] = "1"
        process = subprocess.Popen(
            command, cwd=HERE, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
        with suppress(subprocess.TimeoutExpired):
            status = process.wait(PATIENCE_SECONDS)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        log.seek(0)
        panics = [report.read_text(errors="replace") for report in sorted(Path(crashes).iterdir())]
        outcome = Outcome(case, status, log.read().decode(errors="replace"), panics, not arguments.skip_nothing)
        if arguments.logs and outcome.failure():
            keep_logs(outcome, scratch, arguments.logs)
    return outcome


def play(case: Case, sandbox: Sandbox, jobs: queue.Queue[Job], arguments: argparse.Namespace) -> Outcome:
    job, began = jobs.get(), time.monotonic()
    try:
        outcome = execute(case, sandbox, job, arguments)
    finally:
        jobs.put(job)

    duration = f"({time.monotonic() - began:.0f} s)"
    if failure := outcome.failure():
        result = f"FAILED {duration}, {failure}\n{outcome.output[-6000:]}"
    elif outcome.was_skipped():
        result = f"NOT RUN: {outcome.output.strip()}"
    elif case.expected_text:
        result = f"{'fails as expected' if outcome.status else 'the open bug did not show'} {duration}"
    else:
        result = f"ok {duration}"
    print(f"{case.command} ... {result}\n", end="", flush=True)
    return outcome


def keep_logs(outcome: Outcome, scratch: Path, kept: Path) -> None:
    kept.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix=re.sub(r"\W+", "_", outcome.case.command) + "-", dir=kept))
    (directory / "output.txt").write_text(outcome.output)
    for log in scratch.rglob("*.log"):
        shutil.copy(log, directory / "-".join(log.relative_to(scratch).parts))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("filters", nargs="*", default=[""], help="play only the cases whose lines have one of these")
    parser.add_argument("--jobs", type=int, default=max(2, len(os.sched_getaffinity(0)) // CORES_PER_JOB))
    source = parser.add_mutually_exclusive_group()
    source.add_argument("--cases", type=Path, help="a file of cases to play instead of cases/*.txt")
    source.add_argument(
        "--fixed", action="store_const", dest="cases", const=FIXED, help="play the scripts of fixed bugs that CI leaves out"
    )
    parser.add_argument("--repeat", type=int, help="play each case so many times, and fail if any play fails")
    parser.add_argument(
        "--trial",
        action="store_true",
        help=f"for a new case: {TRIAL_PLAYS} plays, each on {CORES_PER_JOB} cores beside {TRIAL_BUSY_LOOPS} busy loops",
    )
    # It keeps a busy case from slowing the others. It is off because the older cases have had no trial, and nodes size their
    # pools of threads by their cores. Turn it on once all of cases/*.txt passes --trial (journal 3141).
    parser.add_argument("--own-cores", action="store_true", help=f"keep each case on {CORES_PER_JOB} cores of its own")
    parser.add_argument("--skip-nothing", action="store_true", help="fail a case that this machine cannot run")
    parser.add_argument("--logs", type=Path, help="a directory in which to keep the nodes' logs of each failure")
    arguments = parser.parse_args()

    if arguments.repeat is None:
        arguments.repeat = TRIAL_PLAYS if arguments.trial else 1
    if min(arguments.repeat, arguments.jobs) < 1:
        parser.error("--repeat and --jobs must be at least 1")
    if arguments.cases and not arguments.cases.is_file():
        parser.error(f"there is no file {arguments.cases}")
    return arguments


def make_jobs(count: int) -> queue.Queue[Job]:
    """Jobs share cores only if there are too few. Two runs on one machine begin at different cores, most of the time."""
    cores, jobs = sorted(os.sched_getaffinity(0)), queue.Queue[Job]()
    first = random.randrange(0, len(cores), CORES_PER_JOB)
    for index in range(count):
        own = [cores[(first + index * CORES_PER_JOB + next) % len(cores)] for next in range(CORES_PER_JOB)]
        jobs.put(Job(FIRST_PORT + index * PORTS_PER_JOB, own))
    return jobs


def main() -> None:
    arguments, sandbox = parse_arguments(), Sandbox.enter()
    os.environ["PATH"] = os.pathsep.join(map(os.path.abspath, os.get_exec_path()))

    files = [arguments.cases] if arguments.cases else sorted(HERE.glob("cases/*.txt"))
    lines = [line for file in files for line in file.read_text().splitlines()]
    lines = [line for line in lines if line.strip() and not line.startswith("#")]
    cases = [Case.parse(line) for line in lines if any(text in line for text in arguments.filters)]
    if not cases:
        sys.exit(f"error: no case has {' or '.join(arguments.filters)} in its line\nhint: see {arguments.cases or HERE / 'cases'}")
    cases.sort(key=lambda case: -case.usual_seconds)

    jobs = make_jobs(arguments.jobs)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        outcomes = list(pool.map(lambda case: play(case, sandbox, jobs, arguments), cases * arguments.repeat))

    failed = [outcome for outcome in outcomes if outcome.failure()]
    not_run = sum(outcome.was_skipped() for outcome in outcomes)
    passed = len(outcomes) - len(failed) - not_run
    print(f"reproducers: {passed} passed, {len(failed)} failed, {not_run} not run")
    for outcome in failed:
        last = [line[:600] for line in outcome.output.splitlines() if line.strip(" ^~")][-LAST_LINES:]
        print(f"FAILED: {outcome.case.command}: {outcome.failure()}", *last, sep="\n    ")
    sys.exit(int(bool(failed)))


if __name__ == "__main__":
    main()
