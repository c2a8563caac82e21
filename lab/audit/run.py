#!/usr/bin/env python3
"""Installs a cluster, plays stories on it under recorded load, and checks the record. See docs/AUDIT.md."""

import argparse
import sys
import traceback

import bounds
import check
import chores
import faults
import managers
import replacement
from cluster import Cluster

PARTS = {
    "disks": [faults.crashes, faults.no_quorum, faults.old_and_empty_disks, faults.rot, faults.reads_without_2f],
    "bounds": [bounds.garbage, bounds.deaf_guests, bounds.hoarder],
    "replacement": [faults.pauses_amid_rebuilds, replacement.racks, replacement.after_grace],
    "abuse": [
        faults.bad_requests,
        faults.garbage,
        faults.wrong_disks,
        chores.logins,
        faults.lying_clients,
        faults.full_disks,
    ],
    "lies": [faults.lying_servers, faults.lies_amid_crashes],
    "takeovers": [faults.takeovers, faults.lies_beside_old_disks],
    "chores": [
        chores.tokens,
        chores.rolling_restart,
        chores.new_keys,
        chores.attachments,
        chores.limits,
        chores.images,
        chores.luks,
        chores.revocations,
    ],
    "managers": [
        managers.restore,
        managers.old_copy,
        managers.on_etcd,
        managers.leaders_hand_over,
        managers.only_the_key,
    ],
    "two-dead": [replacement.two_dead],
    "must-fail": [faults.all_disks_rolled_back],
}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="stonework, stonework-lab, curl, openssl, etcd and QEMU's tools must be on the PATH.",
    )
    parser.add_argument("part", choices=PARTS)
    parser.add_argument("directory", help="made, and left with the history and every log")
    parser.add_argument("--code", default="4+2")
    parser.add_argument("--port", type=int, default=10000, help="the first of 100")
    parser.add_argument("--only", nargs="+", help="the names of stories")
    arguments = parser.parse_args()
    cluster = Cluster(arguments.directory, arguments.port, arguments.code)
    try:
        cluster.install()
        for story in PARTS[arguments.part]:
            if not arguments.only or story.__name__ in arguments.only:
                story(cluster)
    except Exception:
        cluster.expect(False, traceback.format_exc())
    finally:
        cluster.close()
    clean = check.passes(cluster.history)
    print(f"{len(cluster.failures)} claims failed")
    sys.exit(not clean or bool(cluster.failures))


if __name__ == "__main__":
    main()
