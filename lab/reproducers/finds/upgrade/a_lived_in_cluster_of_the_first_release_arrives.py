"""Volumes of release 0.1 arrive through `stonework upgrade`, though their cluster has crashed amid writes and lacks a server.

They have three codes and three block sizes, and were overwritten and zeroed at any sector. The first two runs of the command
are killed, and a server of the new cluster dies. Every byte is compared with a model.
"""

import json
import random
import subprocess
import time

from data_of_the_last_release import RANDOM, Data, await_manager, kill_all
from lived_in_data_of_the_last_release import Writer
from rig import M, say
from upgrade_rig import OLD, Site, main, upgrade, upgrade_command

SHAPES = {"plain": ("4+2", "4K"), "thin": ("8+2", "16K"), "safe": ("8+4", "64K")}


def case(_: bool) -> str | None:
    RANDOM.seed(seed := random.getrandbits(32))
    say("seed", seed)
    with Site(OLD, servers=12) as old, Site(shift=100, servers=13, capacity=[128 * M] * 13) as new:
        data = Data(old)
        for name, (code, block_size) in SHAPES.items():
            data.create(name, 32 * M, "--code", code, "--block-size", block_size)
            data.attach(name)
            data.fill(name, 24 * M)
            data.churn(name, 300)
        writers = {name: Writer(volume, 0) for name, volume in data.volumes.items()}
        old.wait(lambda: all(it.writes > 1000 for it in writers.values()), 400)
        for name in kill_all(old):
            if name != "s3":
                old.start(name)
        await_manager(old)
        for name, writer in writers.items():
            writer.join()
            writer.settle(data.volumes[name].uris[0])
            data.detach(name)

        for _run in range(2):
            with subprocess.Popen(upgrade_command(old, new), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
                time.sleep(RANDOM.uniform(0.5, 4))
                run.kill()
        new.kill("s5")
        result = upgrade(old, new, timeout=400)
        say([(it["name"], it["outcome"]) for it in json.loads(result.stdout)])
        if result.returncode:
            return f"the upgrade has failed: {result.stderr[-600:]}"
        data.c = new
        data.check()
    return None


main(case)
