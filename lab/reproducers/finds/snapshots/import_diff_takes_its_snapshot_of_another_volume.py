"""While `import-diff` reads a pipe, its volume is renamed, which "even while it is in use" is allowed, and another volume
gets the name. If the command succeeds, the snapshot that it has taken must equal the one that was exported (P73).

With `control`, nothing is renamed.
"""

import subprocess
from pathlib import Path

from rig import M, Nbd, say
from snapshots_kit import Site, main


def case(control: bool) -> str | None:
    data = b"a" * 4 * M
    with Site(capacity=[128 * M] * 6) as site:
        assert Nbd(site.volume("web", "4M")).write(0, data) == 0
        site.sh("snap", "create", "web@monday")
        site.sh("volume", "export-diff", "web@monday", f"{site.d}/diff")
        difference = Path(site.d, "diff").read_bytes()

        site.sh("volume", "create", "copy", "--size", "4M")
        command = ["stonework", "volume", "import-diff", "-", "copy"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, env=site.env()) as importer:
            assert importer.stdin
            # No pipe holds this much, so the copy is under way when the write returns.
            importer.stdin.write(difference[: 3 * M])
            if not control and site.run("volume", "rename", "copy", "copy-old")[0] == 0:
                site.sh("volume", "create", "copy", "--size", "4M")
            importer.communicate(difference[3 * M :], timeout=40)
        say("import-diff exits with", importer.returncode)

        for name in (volume["name"] for volume in site.ask("volume", "list")):
            if site.ask("snap", "ls", name) and Nbd(site.attach(f"{name}@monday")).read(0, len(data)) != data:
                return f"import-diff exits with {importer.returncode}, and {name}@monday, which it took, lacks the data"
        return None


main(case)
