"""`stonework-lab hot` fails with no fault: under 99% of the reads take at most three rounds (LAB.md, "Hot blocks").

Thirty-two clients rewrite and read one block. With `--control` they have 1,024. It rests on a race.
"""

import re
import subprocess
import sys
import tempfile

from suspects_kit import main

IS_CONTROL = bool({"control", "--control"} & set(sys.argv))


def case():
    with tempfile.TemporaryDirectory() as scratch:
        options = f"--clients 32 --blocks {1024 if IS_CONTROL else 1} --duration 8 --processes 4".split()
        command = ["stonework-lab", "hot", *options, "--scratch", scratch]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
    line = re.search(r"reads of .*; ([\d.]+)% took at most three", done.stdout + done.stderr)
    assert line, done.stderr
    print(line[0])
    if float(line[1]) < 99:
        return f"only {line[1]}% of the reads took at most three rounds"


main(case)
