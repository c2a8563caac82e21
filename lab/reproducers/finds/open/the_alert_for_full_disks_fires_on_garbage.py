"""`StoneworkDiskFilling` fires in a cluster that is two thirds full, since it counts the garbage that loans allow.

usage: the_alert_for_full_disks_fires_on_garbage.py [control]

Four volumes are filled, and then overwritten at random, which the control leaves out. The last minute of samples is
repeated for two hours, and `promtool` evaluates the shipped rules. It needs root and fio.
"""

import time

from site_alerts import MINUTE, STEP, alerts, scrape
from site_rig import CONTROL, M, Site, main, run, say

FIO = ["fio", "--name=guest", "--ioengine=nbd", "--rw=randwrite", "--bs=16k", "--iodepth=4", "--norandommap", "--time_based"]


def story():
    with Site(servers=6, capacity=256 * M) as c:
        uris = [c.volume(f"v{it}", "132M") for it in range(4)]
        for uri in uris:
            run("qemu-io", "-f", "raw", "-c", "write -P 1 0 132M", uri)
        for index, uri in enumerate([] if CONTROL else uris):
            c.commands[f"fio{index}"] = [*FIO, f"--uri={uri}", "--rate=5m", "--runtime=115"]
            c.start(f"fio{index}")
        time.sleep(5 if CONTROL else 45)
        scrapes = []
        for _ in range(MINUTE + 1):
            scrapes.append(scrape(c))
            time.sleep(STEP)

        of = lambda samples, name: samples[f'stonework_server_{name}_bytes{{job="stonework-server",instance="s0"}}']
        say("used / (used + free) at s0:", *(f"{of(it, 'used') / (of(it, 'used') + of(it, 'free')):.2f}" for it in scrapes))
        c.show("df")
        status = c.ask("status")
        say("the health is", status["health"], "with the notes", status["notes"])
        assert not status["notes"]
        say("the alerts that fired:", fired := alerts(c, scrapes))
        if "StoneworkDiskFilling" in fired:
            return "StoneworkDiskFilling fires, though `df` has room for half as much data again, and `status` has no note"


main(story)
