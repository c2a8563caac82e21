#!/usr/bin/env python3
"""A tenant with the default 300 changes a minute repeats one creation while the servers pause for 3 s.

Its few requests must not be `too_fast` (P163, P168). The control's servers do not pause.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from api_kit import ApiCluster
from outcome import playing
from rig import M, verdict

CONTROL = bool({"control", "--control"} & set(sys.argv))
PAUSED = [] if CONTROL else [f"s{index}" for index in range(4)]
REQUEST = ("POST", "/volumes", {"name": "k8s:v", "size_bytes": 8 * M})

with playing(), ApiCluster(capacity=[64 * M] * 6) as c, ThreadPoolExecutor() as pool:
    c.sh("tenant", "set", "k8s", "--quota", "1T", "--changes-per-minute", 300)
    c.pause(*PAUSED)
    first = pool.submit(c.api, *REQUEST)
    c.wait(lambda: c.api("GET", "/volumes/k8s:v")[0] == 200)
    second = pool.submit(c.api, *REQUEST)
    time.sleep(3)
    c.resume(*PAUSED)
    statuses = [first.result()[0], second.result()[0]]
    statuses += [c.api("POST", "/volumes/k8s:v/snapshots", {"name": f"s{index}"})[0] for index in range(15)]
    verdict(429 in statuses, f"17 changes, of 300 that are allowed, have ended with {statuses}")
