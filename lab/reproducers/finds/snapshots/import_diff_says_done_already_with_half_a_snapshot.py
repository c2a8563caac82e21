#!/usr/bin/env python3
"""While `import-diff` reads a pipe, a nightly job takes a snapshot of the name in which the difference ends. No fault.

The job must be refused, and the command's 0 and 3 mean that the snapshot equals its source (P124, P159, P192). The control has no such job.
"""

import os
import subprocess
import sys
from pathlib import Path

from rig import M, Nbd, say
from snapshots_kit import Site, main


def case(control: bool) -> str | None:
    with Site(capacity=[64 * M] * 6) as c:
        data, file = os.urandom(4 * M), Path(c.d, "monday.diff")
        assert Nbd(c.volume("v", "4M")).write(0, data) == 0
        c.sh("snap", "create", "v@monday")
        c.sh("volume", "export-diff", "v@monday", file)
        c.sh("volume", "create", "copy", "--size", "4M")

        command = ["stonework", "volume", "import-diff", "-", "copy"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, env=c.env()) as importer:
            importer.stdin.write(file.read_bytes()[: 2 * M])
            if not (control or "--control" in sys.argv) and c.run("snap", "create", "copy@monday")[0] == 0:
                return "a snapshot was taken of half a difference"
            importer.communicate(file.read_bytes()[2 * M :], timeout=100)
        say("import-diff has ended with", importer.returncode)
        if importer.returncode in (0, 3) and Nbd(c.attach("copy@monday")).read(0, 4 * M) != data:
            return f"import-diff has ended with {importer.returncode}, and copy@monday lacks a part of the difference"
        return None


main(case)
