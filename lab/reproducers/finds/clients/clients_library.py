"""Drives `lab/cli/examples/library_shell.rs`, a shell over the public interface of stonework-client."""

import glob
import shutil
import subprocess
from pathlib import Path


class Program:
    """A node with the role `client`, and a process that uses its key."""

    def __init__(self, cluster, name):
        folder = f"{cluster.d}/{name}"
        cluster.sh("join", cluster.token("client", name), "--dir", folder)
        shell = Path(shutil.which("stonework")).parent / "examples/library_shell"
        command = [shell, glob.glob(f"{folder}/**/*.toml", recursive=True)[0]]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cluster.p[name] = self.process

    def ask(self, line):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()
        answer = self.process.stdout.readline().strip()
        assert answer, "the program has died"
        print("   ", line, "->", answer, flush=True)
        return answer

    def call(self, line, seconds=60):
        """Makes a request. Returns its result, or "waiting"."""
        self.ask(line)
        return self.ask(f"wait {seconds}")
