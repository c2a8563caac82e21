"""Shows that run.py and rig.py fail the cases that they must. `cargo xtask test` runs it."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from sandbox import Sandbox

HERE = Path(__file__).resolve().parent

# It stands for a process that panics, as crates/crash tests it.
PANIC = 'echo "a node panicked at main.rs" > $STONEWORK_CRASH_DIR/report'


def play(script: str, *options: str, expected: str = "", name: str = "case.sh", arrow: str = "=>") -> tuple[int, str]:
    """The exit status and the output of run.py, for one case."""
    with tempfile.TemporaryDirectory() as directory:
        case, cases = Path(directory, name), Path(directory, "cases.txt")
        case.write_text(script)
        cases.write_text(f"{case} {arrow} {expected}" if expected else str(case))
        command = [sys.executable, "-B", str(HERE / "run.py"), "--cases", str(cases), *options]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    return done.returncode, done.stdout


class Verdicts(unittest.TestCase):
    def check(self, result: tuple[int, str], status: int, text: str) -> None:
        self.assertIn(text, result[1])
        self.assertEqual(result[0], status)

    def test_a_panic_fails_a_case_that_passes(self) -> None:
        self.check(play("true"), 0, "1 passed")
        self.check(play(PANIC), 1, "a process has panicked: a node panicked at main.rs")

    def test_a_panic_fails_a_case_that_fails_as_expected(self) -> None:
        self.check(play("echo DEFECT; exit 1", expected="DEFECT"), 0, "fails as expected")
        self.check(play(f"{PANIC}; echo DEFECT; exit 1", expected="DEFECT"), 1, "a process has panicked")

    def test_a_panic_fails_a_case_that_is_skipped(self) -> None:
        self.check(play(f"{PANIC}; exit 77"), 1, "1 failed")

    def test_the_rig_by_itself_puts_a_panic_in_a_log_before_its_verdict(self) -> None:
        script = """
from rig import Cluster, verdict
with Cluster(servers=0, gateways=0) as c:
    with open(f"{c.d}/manager.log", "a") as log:
        log.write("panicked at main.rs")
    verdict(True, "the open bug")
"""
        self.check(play(script, expected="DEFECT: the open bug", name="case.py"), 1, "exit status 3")

    def test_an_expected_failure_must_show_and_be_the_one_that_is_named(self) -> None:
        for script in "echo DEFECT", "echo another; exit 1", "echo DEFECT; exit 2":
            self.check(play(script, expected="DEFECT"), 1, "1 failed")

    def test_a_bug_that_depends_on_the_load_may_stay_hidden_but_no_other_may_show(self) -> None:
        self.check(play("true", expected="DEFECT", arrow="~>"), 0, "the open bug did not show")
        self.check(play("echo DEFECT; exit 1", expected="DEFECT", arrow="~>"), 0, "fails as expected")
        for script in "echo another; exit 1", "echo DEFECT; exit 2":
            self.check(play(script, expected="DEFECT", arrow="~>"), 1, "1 failed")

    def test_a_skipped_case_fails_only_where_nothing_may_be_skipped(self) -> None:
        self.check(play("exit 77"), 0, "1 not run")
        self.check(play("exit 77", "--skip-nothing"), 1, "no case may be skipped")

    @unittest.skipIf(not Sandbox.probe().has_disks, "only root can mount disks")
    def test_a_case_has_an_empty_disk_of_a_fixed_size(self) -> None:
        script = 'df --output=size,used --block-size=G "$TMPDIR" | tail -1 | xargs; fallocate -l 2G "$TMPDIR/file"; exit 1'
        self.check(play(script, "--repeat", "3", expected="63G 1G"), 0, "3 passed")

    def test_a_trial_plays_on_its_own_cores_beside_busy_loops(self) -> None:
        script = """
import os
from contextlib import suppress
from pathlib import Path
loops = 0
for process in Path("/proc").glob("[0-9]*"):
    with suppress(OSError):
        loops += os.getsid(int(process.name)) == os.getsid(0) and b"while kill" in (process / "cmdline").read_bytes()
print(len(os.sched_getaffinity(0)), "cores and", loops, "loops")
exit(1)
"""
        expected = f"{min(2, len(os.sched_getaffinity(0)))} cores and 4 loops"
        self.check(play(script, "--trial", "--repeat", "2", expected=expected, name="case.py"), 0, "2 passed")


if __name__ == "__main__":
    unittest.main()
