"""A disk that hangs for 45 s in every minute raises none of deploy/alerts.yml, however long that goes on.

usage: a_disk_that_hangs_again_and_again_raises_no_alert.py [control] [MINUTES]

One server has a real ext4, which `fsfreeze` stops. All nodes are scraped every 5 s, and `promtool` evaluates the shipped
rules on the samples. By default, the second of two minutes is repeated for two hours. With MINUTES, that many are
recorded, and none is repeated. The control's hangs are shorter, 12 s in every 15, and must raise an alert.
It needs root.
"""

import re
import sys
import time

from site_alerts import STEP, alerts, scrape
from site_rig import CONTROL, Guest, M, Site, main, run, say

MINUTES = int(next((it for it in sys.argv[1:] if it.isdigit()), 0))


def story():
    with Site(servers=7, disks={"s0": "ext4"}, capacity=512 * M) as c:
        guests = [Guest(c.volume(f"v{it}", "64M"), pause=0.05, lengths=(1, 1, 4, 32)) for it in range(3)]
        c.sh("status", "--wait-ok", 60)
        disk, began, scrapes, is_frozen = f"{c.d}/disk-s0", time.time(), [], False
        for second in range(60 * (MINUTES or 2)):
            time.sleep(max(0, began + second - time.time()))
            if is_frozen != (second % 15 < 12 if CONTROL else second % 60 < 45):
                is_frozen = not is_frozen
                run("fsfreeze", "-f" if is_frozen else "-u", disk)
            if second % STEP == 0:
                scrapes.append(scrape(c))
        ups = [value for it in scrapes for series, value in it.items() if re.match(r'\w+_server_up\{.*"s0"', series)]
        say("s0 counted as down in", ups.count(0), "of", len(ups), "scrapes;", *(it.report() for it in guests))
        assert CONTROL or 0 in ups
        c.show("status")
        say("the alerts that fired:", fired := alerts(c, scrapes, repeats=not MINUTES))
        assert not any(it.finish() for it in guests)
        return None if fired else f"no alert fires in {MINUTES or 121} minutes, while a disk hangs for three quarters of the time"


main(story)
