# 2325: A volume whose servers are all up waits for over a minute, because other volumes of its host have lost theirs

**Found by** an independent test of the clients, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Kind:** hang. **Promises:** P7, P90.
- **Script:** `a_healthy_volume_waits_for_the_stalled_volumes_of_its_host.py`.
- **Trigger:** ordinary faults. 200 volumes have lost four of their six servers, and the gateway restarts. A healthy volume's first read takes over 60 s at 512 MiB, and 31 to 33 s with default memory.
- **Cause:** all petitions of a gateway go through one queue with 32 threads, or 8 below 1 GiB (`crates/client/src/uplink.rs:15-18`, `crates/client/src/network.rs:507`). The manager holds each petition of a stalled volume
  for 2 s (`crates/manager/src/manager.rs:577`), and it is then sent again. So each petition of a healthy volume waits for a whole round. Commits and takeovers use the same queue.
- **Shown:** 3 of 3. **Control** (the stalled volumes are on another gateway; 0.1 s): 0 of 3.
- **Fix:** give the repeats of petitions that have timed out a small pool of their own.

**Test.** `lab/reproducers/finds/clients/a_healthy_volume_waits_for_the_stalled_volumes_of_its_host.py`, which is expected to fail.
