# 2846: A clean restart gave EIO to a sharer's writes that waited for the rate limit

**Found by** an independent test of the clients, by a model, on real processes.

**How it showed.** A guest had 16 writes behind `--iops 1`, and its gateway was restarted cleanly. Most got EIO, though they had not begun (P30, P51).

**Cause.** They had their entries in the ledger, and did not end within the 5 s for which a stopping gateway waits.

**Fix.** Since [2841](2841-a-killed-sharers-write-outlived-its-rate-limit.md) only their replies wait, and a stopping gateway sends those at once. A write that itself takes over 5 s still gets EIO, as in [2643](2643-a-clean-restart-gives-eio-to-a-write-that-waits-for-the-manager.md).

**Test.** `lab/reproducers/finds/writes/a_clean_restart_gives_eio_to_writes_that_wait_for_the_rate_limit.py`.
