# 4470: Reads wait behind a limit on writes

**This bug is open.** No fix was tried.

**Found by** an independent test of what a platform uses, by a model. With a limit of 1 MiB/s, a guest was killed with 16 writes of 2 MiB in flight, and the next client's first read waited 29 s. Beside 16 writes of 4 MiB, a reload took 58 s or more, and reads stood for 13 to 32 s.

**The cause** (only read, and not proved). A client that arrives claims the whole volume, and the dead client's writes still take their turns in the limiter. A handover drains a volume's requests at the limited rate.

**The proposed fix.** Drop a departed client's writes that have not started, and lift the limit for the requests that a handover drains.

**The test.** `a_restarted_guests_read_waits_for_a_limit_on_writes.py` and `a_reload_stops_reads_behind_a_limit_on_writes.py`, in `lab/reproducers/finds/open/`.
