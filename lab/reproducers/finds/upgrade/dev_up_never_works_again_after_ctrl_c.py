"""Presses Ctrl-C while `dev up --detach` starts its nodes, and then runs `dev down` and `dev up` again.

`dev down` must stop every node, and `dev up` must then work (P114). The signal comes within 4 ms of the moment when
some server's log appears. It is tried up to 40 times. With `control` there is no Ctrl-C.
"""

import os
import random
import signal
import subprocess
import time

from upgrade_rig import Dev, main


def case(is_control):
    for attempt in range(10 if is_control else 40):
        with Dev() as dev:
            as_in_a_terminal = lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
            up = subprocess.Popen(
                ["stonework", *dev.UP],
                cwd=dev.d,
                stdout=subprocess.DEVNULL,
                preexec_fn=as_in_a_terminal,  # noqa: PLW1509 - there is no other thread
            )
            while up.poll() is None and not os.path.exists(f"{dev.d}/dev-cluster/logs/server-2.log"):
                time.sleep(0.0002)
            if not is_control:
                time.sleep(random.random() * 0.004)
                up.send_signal(signal.SIGINT)
            up.wait()

            assert dev.run("dev", "down").returncode == 0
            time.sleep(0.2)
            survivors = list(dev.pids())
            again = [dev.run(*dev.UP) for _ in range(2)][-1]
            if survivors or again.returncode:
                return (
                    f"at attempt {attempt + 1}, {len(survivors)} node outlived `dev down`, "
                    f"and `dev up` keeps exiting with {again.returncode}: {again.stderr.strip().splitlines()[-2:]}"
                )


main(case)
