#!/usr/bin/env python3
"""Checks the promises of docs/PROMISES.md on real processes, with no excuses, and prints a line for each.

stonework, stonework-lab and curl must be on the PATH, and for `seeing`, `qemu` and `backups` what `cargo xtask test` installs. It exits with 1 if a promise is broken, and
with 2 if a run could not be finished or the control has failed. A run that finds something keeps its record and logs.
All of it takes about an hour, and no run more than --minutes plus 15.
"""

import argparse
import json
import os
import queue
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
AUDIT_DIRECTORY = Path(__file__).resolve().parent.parent / "audit"
sys.path.insert(1, str(AUDIT_DIRECTORY))
import admin_stories
import client_stories
import log_stories
import manager_stories
import provider_stories
import qemu_stories
import snapshot_stories
import stories
import tenant_stories
from judge import NOT_LINEARIZABLE
from rig import Rig

PORTS_PER_JOB = 200
# What a run may take besides its --minutes, before it is stopped.
SLACK_SECONDS = 900

CONTROLS_MUST_BREAK = {
    "control": "P1 P2 P3 P4 P7 P22 P39 P40 P45 P47 P48",
    "control_placement": "P38",
    "control_seeing": "P63",
    "control_linux": "P53",
    "control_power_cuts": "P23",
    "control_lost_commands": "P54",
    "control_overtaken_commands": "P54",
    "control_snapshots": "P115 P116 P117 P120 P121 P122 P124 P125 P126",
    "control_lying_holders": "P5 P117",
    "control_tenants": "P127 P128 P129",
    "control_sets": "P281",
    "control_resending_sharers": "P2",
}

# A part's runs, each of which is a story and a code.
PARTS = {
    "sharers": ["sharers-4+2"],
    "two-f": ["two_f-4+2", "two_f-8+4"],
    "blackout": ["blackout-4+2", "blackout-8+4"],
    "stays": ["stays-4+2", "stays-8+4", "stays_staged-4+2", "turns-4+2", "turns-8+4", "turns_staged-4+2"],
    "liars": ["liars_in_turn-4+2", "liars_in_turn-8+4"],
    "records": ["cut_commits-4+2", "cut_cleanings-4+2", "cut_restarts-4+2", "cut_seat_changes-4+2", "cut_log_changes-4+2", "cut_closes-4+2", "cut_closes-8+4"],
    "logs": ["admissions-4+2", "admissions-8+4", "false_acknowledgements-4+2", "deposed_holders-4+2", "deposed_holders-8+4"],
    "no-manager": ["without_manager-4+2", "hot_blocks-4+2"],
    "overload": ["slow_links-4+2", "slow_links_and_liars-4+2"],
    "rounds": ["round_trips-4+2"],
    "behind": ["behind_cached-4+2", "behind_lived_in-4+2", "behind_light-4+2"],
    "tail": ["tail-4+2"],
    "full": ["full_even-4+2", "full_uneven-4+2", "full_scattered-4+2", "full_and_dead-4+2", "full_and_forgetful-4+2", "full_restart-4+2"],
    "moves": ["moves-4+2", "two_sources-4+2", "two_sources_rebuilding-4+2"],
    "restore": ["restores-4+2", "revoked_after_restore-4+2", "interrupted_recovery-4+2", "forgotten_sharer-4+2", "claim_after_a_rollback-4+2"],
    "deletions": ["deletions-4+2", "unheard_deletion-4+2", "lost_deletions-4+2", "replaced_witness-4+2", "deletions_to_the_trash-4+2", "unheard_deletion_to_the_trash-4+2"],
    "messages": ["late_opens-4+2", "lost_opens-4+2", "late_commands-4+2", "lost_commands-4+2", "overtaken_commands-4+2", "late_reports-4+2"],
    "reconnects": ["reconnects-4+2", "reconnects_over_tcp-4+2", "reconnects_behind_proxy-4+2", "reconnects_behind_declared_proxy-4+2", "detaches-4+2"],
    "fences": ["steward_fences-4+2"],
    "resends": ["resends-4+2", "resends_with_late_fin-4+2"],
    "standbys": ["standbys-4+2", "standbys_with_late_appends-4+2"],
    "hoarders": ["hoarders-4+2", "hoarders_on_full_disks-4+2"],
    "guests": ["guests-4+2", "codes-4+2", "coded_space-4+2", "sparse-4+2"],
    "power": ["power_cuts-4+2", "power_cuts-8+4", "power_cuts_after_errors-4+2", "power_cuts_amid_moves-4+2", "power_cuts_with_trash-4+2"],
    "placement": ["placement-4+2"],
    "seeing": ["seeing-4+2"],
    "qemu": ["linux-4+2"],
    "snapshots": ["snapshots-4+2", "snapshots-8+4", "snapshots_of_the_dead-4+2", "lying_holders-4+2", "restored_snapshots-4+2", "costs-4+2"],
    "clones": ["clones-4+2", "clones-8+4", "clones_on_full_disks-4+2"],
    "differences": ["differences-4+2"],
    "tenants": ["tenants-4+2"],
    "trash": ["trash-4+2", "trash_on_small_disks-4+2"],
    "sets": ["sets-4+2"],
    "backups": ["backups-4+2"],
    "encryption": ["encryption-4+2"],
    "handovers": ["handovers-4+2"],
    "shut-out": ["resending_sharers-4+2"],
    "accused": ["accused-4+2"],
    "control": [f"{story}-4+2" for story in CONTROLS_MUST_BREAK],
}

POWER_CUTS_PER_MINUTE = 5
POWER_FLAGS = {
    "power_cuts": ["--purge"],
    "power_cuts_with_trash": [],
    "power_cuts_after_errors": ["--errors", "--purge"],
    "power_cuts_amid_moves": ["--moves", "--purge"],
    "control_power_cuts": ["--ignore", "dsync:journal"],
}
# The exit status of lab/audit/power/cuts.py on a machine without FUSE.
CANNOT_RUN = 77

# `cargo xtask test` plays one round of each of these. It asserts nothing on speed, so it has more patience.
SHORT_RUNS = "control-4+2", "blackout-4+2", "stays_staged-4+2", "clones-4+2", "control_snapshots-4+2"
SHORT_PATIENCE_SECONDS = 240

LAPSED = {"P21"}

# The promises that only parts of lab/audit/run.py check, for --with-audit.
AUDIT = {
    "disks": "P25",
    "replacement": "P26",
    "chores": "P30 P50 P51 P58 P59 P62",
    "abuse": "P31 P57 P62",
    "managers": "P54 P55 P56",
    "bounds": "P61",
}
# How lab/audit/check.py and `stonework-lab check` say that a record is not linearizable.
NOT_LINEARIZABLE_LINE = re.compile(r"VIOLATED \d+ times: (order|junk|torn)|the history breaks a promise")

TITLES = """an acknowledged write is never lost; reads are linearizable; nothing is read that nobody fully wrote;
unwritten blocks are zeros; a liar's block reads alike for all; no answer without a quorum; calls end beside f faulty servers;
and after a crash of everything; and while other nodes crash; a lying client stops no correct one;
an old or empty disk catches up first; old versions are collected; erasure-coded space; a read takes one round;
all codes and block sizes; p99.9 beside a slow server; verification within 10%; the fleet's size and rate;
reads go on without 2f servers; no wait with quick writes off; the wait for a quick write is as described;
passing faults give no error; durable before acknowledged; a server that is behind gets in sync; rot is repaired;
dead servers are replaced; moves end; `ok` is true; `degraded` means that volumes work; rolling restarts; wrong disks are refused;
liars are named; no `certain` accusation of the correct; no repeated `likely` one; full disks refuse only new blocks;
takeovers on full disks; trims give space back; placement by capacity; a fenced host writes nothing;
a dead holder's write never appears late; standbys; readers and sharers only pause; volumes work without the manager;
a URI opens one attachment; reconnecting guests; sectors and merged writes; trims and zeros; block status; bad requests;
import and export; growth and rate limits; abandoned writes are collected; real guests; managers on etcd; restores;
an outdated manager; no access without a grant; revoked keys; tokens; no panic and no death; bounded memory; logins and TLS;
metrics, alerts and settings; a snapshot is a read of its volume; and is crash-consistent; and never changes; a snapshot is always taken;
snapshots and clones are cheap; clones; flattening; rollbacks; a deleted snapshot gives space back; a chain of differences is exact;
a difference has only changes; snapshots outlast a restore; tenants keep to their own; quotas; a request to the API acts once;
readers of snapshots; real guests on clones and snapshots; a running guest's disk grows; space and I/O are reported;
no sharer undoes another's write; a write in doubt shuts its sharer out; a write that is sent again acts once; a clean restart shuts nobody out;
servers store nothing in the clear; the manager's key brings back all keys; a gateway's handover; the trash; sets of snapshots;
a new cluster restores back-ups; a killed back-up harms no other"""
# The number of each title. No story gives a verdict on the others.
NUMBERS = [*range(1, 64), *range(115, 134), 78, 79, 134, 196, 230, 231, 244, 280, 281, 284, 286]


def play(story, code, directory, port, minutes, seed):
    """One run, in this process. Its verdicts go to a file."""
    print("seed", seed, flush=True)
    random.seed(int(seed))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    c, also, problems = Rig(directory, int(port), code, 60 * float(minutes)), "", []
    try:
        modules = stories, admin_stories, client_stories, log_stories, manager_stories, qemu_stories, snapshot_stories, tenant_stories
        modules += (provider_stories,)
        also = next(getattr(module, story) for module in modules if hasattr(module, story))(c) or ""
    except (Exception, SystemExit, KeyboardInterrupt):
        problems.append(traceback.format_exc())
    try:
        c.finish(also)
    except Exception:
        problems.append(traceback.format_exc())
    finally:
        for process in c.processes.values():
            process.kill()
    print(*problems, flush=True)
    Path(f"{directory}.json").write_text(json.dumps([c.verdicts, problems]))


def run(arguments, ports, part, name):
    """Returns the run's name, its verdicts, and why it could not be finished."""
    story = name.split("-")[0]
    is_audit, is_power = story == "audit", story in POWER_FLAGS
    # A socket's URI has a plus as %2B, which the lab's load generator does not decode.
    directory, port, began = arguments.directory / name.replace("+", "_"), ports.get(), time.monotonic()
    command = [__file__, "--play", *name.split("-"), directory, port, arguments.minutes, arguments.seed]
    if is_audit:
        command = [AUDIT_DIRECTORY / "run.py", part, directory, "--port", port, "--seed", arguments.seed]
    elif is_power:
        command = [AUDIT_DIRECTORY / "power/cuts.py", "--code", name.split("-")[1], "--port", port, "--seed", arguments.seed]
        command += ["--cuts", 1 + int(POWER_CUTS_PER_MINUTE * arguments.minutes), *POWER_FLAGS[story]]
    with open(f"{directory}.log", "w") as log:
        process = subprocess.Popen([sys.executable, "-B", *map(str, command)], stdout=log, stderr=log)
        try:
            process.wait(60 * arguments.minutes + SLACK_SECONDS)
            is_late = False
        except subprocess.TimeoutExpired:
            process.terminate()
            process.wait()
            is_late = True
    ports.put(port)

    if is_late and (is_audit or is_power):
        verdicts, problems = [], ["it ran out of time"]
    elif is_audit:
        verdicts, problems = [[promise, not process.returncode, f"see {name}.log"] for promise in AUDIT[part].split()], []
    elif is_power and process.returncode == CANNOT_RUN:
        verdicts, problems = [], ["this machine cannot play power cuts"]
    elif is_power:
        verdicts, problems = [["P23", not process.returncode, f"see {name}.log"]], []
    elif Path(f"{directory}.json").exists():
        verdicts, problems = json.loads(Path(f"{directory}.json").read_text())
    else:
        verdicts, problems = [], ["it left no verdicts"]
    if NOT_LINEARIZABLE_LINE.search(Path(f"{directory}.log").read_text(errors="replace")):
        verdicts += [[promise, False, f"the record is not linearizable, see {name}.log"] for promise in NOT_LINEARIZABLE]

    broken = sorted({promise for promise, holds, _ in verdicts if not holds}, key=lambda promise: int(promise[1:]))
    if part == "control":
        missed = set(CONTROLS_MUST_BREAK[story].split()) - set(broken)
        missed |= {promise for promise, holds, claim in verdicts if holds and "CONTROL:" == claim[:8]}
        problems += [f"it did not see {promise} broken" for promise in sorted(missed)]
        verdicts = []
    for disk in *directory.glob("s*/data"), *directory.glob("s*/old"):
        shutil.rmtree(disk)
    if not problems and (not broken or part == "control"):
        shutil.rmtree(directory, ignore_errors=True)
    outcome = f"breaks {' '.join(broken)}" + ", as it must" * (part == "control") if broken else "breaks nothing"
    outcome += f"; UNFINISHED: {problems[0].strip().splitlines()[-1][:200]}" if problems else ""
    if arguments.short and (problems or broken and part != "control"):
        outcome += "\n" + Path(f"{directory}.log").read_text()[-6000:]
    print(f"{name:32} {time.monotonic() - began:5.0f} s  {outcome}", flush=True)
    return name, verdicts, problems


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--only", nargs="+", default=[""], help="the runs whose names have one of these in them")
    parser.add_argument("--short", action="store_true", help="one round of a few runs, and the control")
    parser.add_argument("--with-audit", action="store_true", help="add parts of lab/audit, which need etcd and QEMU's tools")
    parser.add_argument("--minutes", type=float, default=2, help="for each run that draws its faults at random")
    parser.add_argument("--jobs", type=int, default=3, help="runs at once, each of which takes about two cores")
    parser.add_argument("--disk-mib", help="the size of the disks that a story does not set itself; small ones take less space")
    parser.add_argument("--port", type=int, default=21000, help=f"the first of {PORTS_PER_JOB} for each job")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32), help="for the faults, but not for timing")
    parser.add_argument("--directory", type=Path, help="for the logs; its path must be short, since it holds sockets")
    arguments = parser.parse_args()
    if missing := [program for program in ("stonework", "stonework-lab", "curl") if not shutil.which(program)]:
        sys.exit(f"error: not on the PATH: {', '.join(missing)}")
    arguments.directory = (arguments.directory or Path(tempfile.mkdtemp(prefix="strict-"))).resolve()
    arguments.directory.mkdir(exist_ok=True)
    print(f"seed {arguments.seed}; the logs are in {arguments.directory}", flush=True)

    if arguments.disk_mib:
        os.environ["DISK_MIB"] = arguments.disk_mib
    if arguments.short:
        arguments.only, arguments.minutes = SHORT_RUNS, 0
        os.environ["PATIENCE_SECONDS"] = str(SHORT_PATIENCE_SECONDS)
    # The audit's parts are the longest, so they go first.
    runs = [(part, f"audit-{part}") for part in AUDIT if arguments.with_audit]
    runs += [(part, name) for part in arguments.parts for name in PARTS[part]]
    runs = [(part, name) for part, name in runs if any(text in name for text in arguments.only)]
    ports = queue.Queue()
    for job in range(arguments.jobs):
        ports.put(arguments.port + job * PORTS_PER_JOB)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(lambda each: run(arguments, ports, *each), runs))

    print()
    is_broken = False
    for number, title in zip(NUMBERS, TITLES.split(";"), strict=True):
        own = [(name, *rest) for name, verdicts, _ in results for promise, *rest in verdicts if promise == f"P{number}"]
        broken = [(name, claim) for name, holds, claim in own if not holds]
        word = "BROKEN" if broken else "held" if own else "lapsed" if f"P{number}" in LAPSED else "not checked"
        if arguments.short and not own:
            continue
        count = f" ({len(broken)} of {len(own)} checks failed)" if broken else f" ({len(own)} checks)" if own else ""
        print(f"P{number:<4}{word:12}{title.strip()}{count}")
        for name, claim in broken[:4]:
            print(f"{'':17}{name}: {claim[:300]}")
        is_broken |= bool(broken)

    for name, verdicts, problems in results:
        reasons = [f"{promise}: {claim}" for promise, holds, claim in verdicts if not holds][:4]
        reasons += [line for problem in problems[:4] for line in problem.strip().splitlines()[-6:]]
        if reasons:
            print(f"FAILED: {name}, seed {arguments.seed}", *(reason[:600] for reason in reasons), sep="\n    ")

    status = 2 if any(problems for *_, problems in results) else int(is_broken)
    if arguments.short and not status:
        shutil.rmtree(arguments.directory)
    sys.exit(status)


if __name__ == "__main__":
    play(*sys.argv[2:]) if sys.argv[1:2] == ["--play"] else main()
