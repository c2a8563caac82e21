#!/usr/bin/env python3
"""Runs the whole audit, and says which parts have failed. See docs/AUDIT.md."""

import argparse
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from run import PARTS, RANDOM_PARTS

HERE = Path(__file__).resolve().parent
PORTS_PER_RUN = 500
PROGRAMS = "stonework stonework-lab curl openssl etcd etcdctl qemu-io qemu-img qemu-nbd".split()

# Each run is a part and a code. The longest come first.
RUNS = [
    *((part, "4+2") for part in RANDOM_PARTS),
    ("successions", "8+4"),
    ("storms", "8+4"),
    *((part, "8+4" if part == "two-dead" else "4+2") for part in PARTS if part not in RANDOM_PARTS),
    ("planted", ""),
]


def play(arguments, index, part, code):
    """Returns whether the run went as it must. Only a failed one keeps its directory."""
    directory = arguments.directory / f"{part}-{code}".rstrip("-")
    command = [HERE / "run.py", part, directory, "--code", code, "--minutes", arguments.minutes]
    command += ["--port", arguments.port + PORTS_PER_RUN * index]
    if part == "planted":
        command = [HERE / "planted.py"]

    log, began = directory.with_suffix(".log"), time.monotonic()
    with open(log, "w") as file:
        status = subprocess.run([sys.executable, *map(str, command)], stdout=file, stderr=file).returncode
    lines = log.read_text().splitlines()

    has_passed = status == 0
    if part == "must-fail":
        has_passed = any(line.startswith("VIOLATED") and line.endswith("order") for line in lines)
    if has_passed:
        shutil.rmtree(directory, ignore_errors=True)

    calls = next((line for line in lines if " calls on " in line), "")
    verdict = "passed" if has_passed else f"FAILED, see {log}"
    print(f"{directory.name:16} {time.monotonic() - began:5.0f} s  {verdict}  {calls}", flush=True)
    return has_passed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="made, and left with each run's log")
    parser.add_argument("--minutes", type=float, default=5, help="for each run that draws its faults at random")
    parser.add_argument("--jobs", type=int, default=4, help="runs at once, each of which takes a core or two")
    parser.add_argument("--parts", nargs="+", choices=[*PARTS, "planted"], help="by default, all")
    parser.add_argument("--port", type=int, default=10000, help=f"the first of {PORTS_PER_RUN * len(RUNS)}")
    arguments = parser.parse_args()
    if missing := [program for program in PROGRAMS if not shutil.which(program)]:
        sys.exit(f"error: not on the PATH: {', '.join(missing)}\nhint: see docs/AUDIT.md")
    arguments.directory.mkdir()

    runs = [(index, *run) for index, run in enumerate(RUNS) if not arguments.parts or run[0] in arguments.parts]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        verdicts = list(pool.map(lambda run: play(arguments, *run), runs))

    print(f"{verdicts.count(False)} of {len(verdicts)} runs failed")
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
