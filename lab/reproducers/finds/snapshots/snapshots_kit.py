"""What the scripts about snapshots and clones share: an operator's steps, and a script's frame."""

import json
import os
import shutil
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

from rig import Cluster, say


class Site(Cluster):
    def run(self, *words: object, timeout: float = 100) -> tuple[int, str]:
        """An admin's command: its exit status, and all that it printed."""
        command = ["stonework", *map(str, words)]
        try:
            done = subprocess.run(command, capture_output=True, text=True, env=self.env(), timeout=timeout, check=False)
        except subprocess.TimeoutExpired:
            return 124, f"no end in {timeout} s"
        return done.returncode, (done.stdout + done.stderr).strip()

    def ask(self, *words: object) -> Any:
        return json.loads(self.sh(*words, "--json"))

    def back_up(self) -> None:
        self.sh("manager", "backup", f"{self.d}/backup", "--config", self.config("manager"))

    def restore(self) -> bool:
        """The manager's machine is lost, and the operator does as MANAGER.md says. Returns whether `resume` took --force."""
        self.kill("manager")
        shutil.rmtree(f"{self.d}/mgr")
        self.sh("manager", "restore", f"{self.d}/backup", "--config", self.config("manager"))
        self.start("manager")
        status, text = self.run("manager", "resume", "--wait", 15)
        if status:
            say("resume:", text)
            say(self.sh("manager", "resume", "--force", "--wait", 1, "--manager-key", f"{self.d}/manager.key"))
            say("up:", *self.servers_up())
        for volume in self.ask("volume", "list"):
            self.sh("manager", "confirm", f"{volume['name']}={volume['id']}")
        return bool(status)


def within(seconds: float, action: Callable[[], object]) -> object:
    """What the action returns, the error of its connection, or "hangs"."""
    outcome: list[object] = ["hangs"]

    def run() -> None:
        try:
            outcome[0] = action()
        except (OSError, EOFError) as error:
            outcome[0] = repr(error)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    thread.join(seconds)
    return outcome[0]


def main(case: Callable[[bool], str | None]) -> NoReturn:
    """`case(control)` returns what is wrong, if anything."""
    try:
        wrong = case("control" in sys.argv[1:])
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        print("could not set the case up", flush=True)
        os._exit(2)
    print(f"DEFECT: {wrong}" if wrong else "ok: the promise holds", flush=True)
    os._exit(1 if wrong else 0)
