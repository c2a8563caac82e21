# 2443: A killed sharer's hang-up was stuck behind its data

**Found by** an independent test of [the wait for room](2440-a-sharer-waits-for-room.md), by a model.

**How it showed.** A QEMU on TCP was killed with 128 MiB of requests in flight on full disks. 30 s later its write undid a survivor's.

**Cause.** The gateway had stopped reading, so the hang-up could not arrive. The dead QEMU's kernel answered the keep-alives.

**Fix.** The rule of [2442](2442-a-dead-sharers-write-waited-behind-a-proxy.md), at its cost, also holds for a direct TCP connection whose input is not being read.

**Tests.** `lab/reproducers/finds/writes/a_killed_sharers_write_lands_long_after_its_death.py`, and the session's test of 2442.
