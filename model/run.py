#!/usr/bin/env python3
"""Runs the model of one block. See README.md."""

import argparse
import sys
from collections import Counter
from functools import partial
from multiprocessing import Pool

from stories import ScriptedAttack, Story
from world import World

# Each mutant leaves out one rule, or plays a design that was turned down.
MUTANTS = {
    "no_fence": "servers accept the writes of older generations",
    "readers_not_fenced": "servers answer the readers of older generations",
    "readers_during_close": "readers are admitted before the close has ended",
    "one_list": "the closer lists only once",
    "m_lists": "the closer hears only m members",
    "any_incarnation": "a member's two lists may come from different incarnations",
    "sources_not_listed": "the closer does not wait for the sources",
    "f_plus_1_must_list": "a block is rewritten only if f+1 servers list it",
    "lists_last_generation": "servers list only the last generation's pending versions",
    "no_rewrite": "the closer does not rewrite a listed block",
    "serves_before_fence": "a restarted server serves before it has heard the fence from m peers",
    "fence_not_relearned": "a restarted server ignores its peers' fences",
    "stale_disk_is_believed": "a disk that has missed an incarnation is used as it is",
    "follow_f_plus_1": "a member commits without tags on the word of f+1 peers",
    "lone_commit_is_in_sync": "a member is in sync although few others have its committed version",
    "no_confirmations": "a lost disk has recovered before its peers have confirmed its start",
    "pending_not_reported": "members report only committed ranks to a sharer",
    "no_placeholders": "a member that catches up keeps no placeholder",
    "sources_not_asked": "members ignore what the sources have committed",
    "drop_when_closed": "members drop a closed generation's pending versions",
}
STORIES_WITHOUT_A_MUTANT = ["own_disk_returns", "close_beside_silent_member"]
# A search stops after the first batch with a failure.
BATCH_SEEDS = 2000


def play_story(name):
    """Returns whether the story passes with every rule, and fails without the rule that it is named after."""
    Story(None, name)
    if name not in MUTANTS:
        print(f"{name}: passes")
        return True

    try:
        Story(name, name)
    except AssertionError as failure:
        print(f"{name}: passes; but if {MUTANTS[name]}, {failure}")
        return not str(failure).startswith("the story")
    print(f"{name}: FAILED, since it also passes if {MUTANTS[name]}")
    return False


def play_seed(arguments, mutant, seed):
    """Returns the failure, if there is one, and what the run has covered."""
    scheduler = ScriptedAttack if arguments.attack else World
    world = scheduler(seed, arguments.m, arguments.f, mutant)
    try:
        world.run()
    except AssertionError as failure:
        return f"seed {seed} ({world.kind}): {failure}", ()
    return None, (world.kind, *world.coverage)


def search(pool, arguments, mutant):
    """Returns whether the search went as it must: the design never fails, and a mutant does."""
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    failures = []
    coverage = Counter()
    for at in range(0, len(seeds), BATCH_SEEDS):
        for failure, covered in pool.imap(partial(play_seed, arguments, mutant), seeds[at : at + BATCH_SEEDS], 20):
            failures += [failure] if failure else []
            coverage.update(("runs", *covered))
        if failures:
            break

    name = mutant or f"{arguments.m}+{2 * arguments.f}"
    shown = failures[:1] if mutant else [*failures[:12], dict(sorted(coverage.items()))]
    print(f"{name}: {len(failures)} of {coverage['runs']} failed", *shown, sep="\n    ", flush=True)
    return bool(failures) == bool(mutant)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["stories", "search", "mutants"])
    parser.add_argument("--seeds", type=int, default=10_000, help="how many random runs")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("-m", type=int, default=4, help="the fragments that decode a block")
    parser.add_argument("-f", type=int, default=1, help="the Byzantine servers that are tolerated")
    parser.add_argument("--attack", action="store_true", help="aim the schedules at the close")
    parser.add_argument("--only", nargs="+", choices=MUTANTS, metavar="MUTANT", help="by default, all mutants")
    parser.add_argument("--jobs", type=int, help="processes; by default, one for each core")
    arguments = parser.parse_args()
    if not __debug__:
        sys.exit("error: the checks are assertions\nhint: run Python without -O")

    if arguments.command == "stories":
        results = [play_story(name) for name in [*MUTANTS, *STORIES_WITHOUT_A_MUTANT] if hasattr(Story, name)]
    else:
        mutants = (arguments.only or MUTANTS) if arguments.command == "mutants" else [None]
        with Pool(arguments.jobs) as pool:
            results = [search(pool, arguments, mutant) for mutant in mutants]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
