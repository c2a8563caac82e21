#!/usr/bin/env python3
"""Installs a cluster, plays stories on it under recorded load, and checks the record. See docs/AUDIT.md."""

import argparse
import random
import signal
import sys
import traceback

import bounds
import check
import chores
import faults
import managers
import replacement
import storms
from cluster import Cluster

# These draw their faults at random for as long as they are told to, on a cluster whose links can be cut.
RANDOM_PARTS = {
    "successions": [storms.successions, storms.every_member_is_whole],
    "storms": [storms.storms, storms.every_member_is_whole],
    "full": [storms.full_disks, storms.every_member_is_whole],
}

PARTS = {
    **RANDOM_PARTS,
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
        chores.addresses,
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
    parser.add_argument("--port", type=int, default=10000, help="the first of 500")
    parser.add_argument("--only", nargs="+", help="the names of stories")
    parser.add_argument("--minutes", type=float, default=5, help="for a part that draws its faults at random")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32), help="for the faults, but not for timing")
    arguments = parser.parse_args()
    print("seed", arguments.seed, flush=True)
    random.seed(arguments.seed)

    kind = storms.RelayedCluster if arguments.part in RANDOM_PARTS else Cluster
    cluster = kind(arguments.directory, arguments.port, arguments.code)
    cluster.seconds = 60 * arguments.minutes
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        cluster.install()
        for story in PARTS[arguments.part]:
            if not arguments.only or story.__name__ in arguments.only:
                story(cluster)
    except (Exception, SystemExit):
        cluster.expect(False, traceback.format_exc())
    finally:
        print("faults:", dict(cluster.faults))
        cluster.close()
    clean = check.passes(cluster.history)
    print(f"{len(cluster.failures)} claims failed")
    sys.exit(not clean or bool(cluster.failures))


if __name__ == "__main__":
    main()
