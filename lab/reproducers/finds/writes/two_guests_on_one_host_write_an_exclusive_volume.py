#!/usr/bin/env python3
"""A second `attach` on a host prints the same URI, and a second QEMU is started on it. Its write must be refused.

The first guest then migrates within the host, as GUESTS.md says, and must go on writing. fio's jobs need `--thread`.
"""

import subprocess

from rig import Cluster, M, Nbd
from writes_kit import Guest, main, succeeds

X = b"X" * 4096


def fio_succeeds(uri: str, *options: str) -> bool:
    words = ["fio", "--name=jobs", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite", "--size=1M", "--offset=8M"]
    words += ["--numjobs=2", "--time_based", "--runtime=3", *options]
    return subprocess.run(words, capture_output=True, check=False, timeout=120).returncode == 0


def case() -> str | None:
    with Cluster() as c:
        uri = c.volume("v", "16M")
        first = Guest(c, uri)
        first.write([0], 4096)
        assert not any(first.carry_on(c)) and c.attach("v") == uri
        if succeeds(uri, "raw", "write -P 2 0 4k") or succeeds(uri, "raw", "write -z 0 4k") or Nbd(uri).read(0, 4096) != X:
            return "two processes write an exclusive volume at once"
        assert f"process {c.p['qemu'].pid} has written it" in c.log("g0")

        c.p["first"] = c.p.pop("qemu")
        heir = Guest(c, uri, incoming=f"unix:{c.d}/migration")
        first.ask("migrate", uri=f"unix:{c.d}/migration")
        c.wait(lambda: first.ask("query-migrate")["status"] == "completed" and heir.ask("query-status")["status"] == "paused")
        first.ask("quit")
        c.p["first"].wait()
        heir.ask("cont")
        heir.available, heir.requests = first.available, first.requests
        heir.write([M], 4096)
        c.wait(heir.is_at_rest)
        if any(heir.outcomes()) or Nbd(uri).read(M, 4096) != X:
            return "a guest cannot migrate within its host"

        c.kill("qemu")
        return None if fio_succeeds(uri, "--thread") else "the threads of one process cannot write"


main(case)
