# 1401. N1401: set-ups made their first volume before their servers were up

**The tests are fixed, and the product is unchanged.**

**How it showed.** After [N1400](1400-a-signal-before-its-handler.md), the scripts that the CI runs were played again and again: with nodes that start up to 1.5 s late, with a slow script, on two cores, with disks in memory, and with nodes that lag by up to 0.2 s at random.
With late starts, all ten cases of `write_after_detach.py` and one run of `lab/audit/smoke.py` failed with `code 4+2 needs 6 servers in different failure domains, and only 4 are up`, or another number.

**Cause.** Both took `stonework status --wait-ok` for a wait until the servers are up. The health speaks of groups, and a cluster without a volume has none, so that command returned at once.
The tests passed only because a server usually starts faster than a few commands run. `false_flooding.py` has the same set-up as the audit.

**Fix.** Both set-ups wait until the manager lists every server as up. `write_after_detach.py` restarts its servers, so it first waits until each is listed as down.

**Found by reading, and never seen.**

- `control_plane.py can-stop-full` restarts a server, and could take the old process's report for the new one's. It now waits until the server is down.
- `pause` in `lab/reproducers/rig.py` returned once SIGSTOP was sent, while the other threads of the process could still serve a request. It now waits until all have stopped.
- `lab/audit/power/cuts.py` could send SIGINT to a load that was still being loaded, as in N1400. It now waits until each load has created its history.

**Test.** There is no new one. The same late starts no longer make these scripts fail.

**Cost.** None.

**Left as it is.** Two runs failed at the same moment, while a disk that other work had saturated held the managers up for about 20 s. One manager did not listen within its 20 s, and the other refused a first volume, since its servers had given up on it. No limit was raised for that.
