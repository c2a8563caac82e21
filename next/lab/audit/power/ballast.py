#!/usr/bin/env python3
"""Fails if a power cut leaves a store with an empty ballast, which it then never makes again."""

import sys
import time

from rig import Rig, enter_own_namespace, first_port, say, wait_for

enter_own_namespace()
with Rig(first_port(25950)) as rig:
    rig.install(6, capacity_bytes=1 << 30)
    files = [rig.mount / name / "srv/data/ballast" for name in rig.servers]
    sizes = lambda: [file.stat().st_blocks // 2 if file.exists() else 0 for file in files]
    wait_for(lambda: all(sizes()), 60, "the stores make their ballast")
    time.sleep(3)
    rig.do("scrub")
    say("KiB of ballast before the cut:", before := sizes())
    rig.cut(rig.servers)
    rig.start(*rig.servers)
    wait_for(lambda: all(map(rig.is_listening, rig.servers)), 60, "the servers start")
    deadline = time.monotonic() + 60
    while sizes() != before and time.monotonic() < deadline:
        time.sleep(0.2)
    say("and after it:", after := sizes())
sys.exit(after != before)
