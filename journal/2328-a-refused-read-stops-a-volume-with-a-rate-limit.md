# 2328: After one read that fails with `OutOfRange`, a volume with a rate limit answers nothing more

**Found by** an independent test of the clients, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Kind:** hang. **Promises:** P100, P51.
- **Script:** `a_refused_read_stops_a_volume_with_a_rate_limit.py`.
- **Trigger:** plain use of the library, with one wrong length. At 200 MiB a second, a length of 1 TiB costs 87 minutes, and one that has underflowed costs centuries.
- **Cause:** the limiter charges the length before anything has checked it (`crates/client/src/rate_limit.rs:59-61`).
- **Shown:** 3 of 3. **Control** (the refused read is short): 0 of 3.

**Test.** `lab/reproducers/finds/clients/a_refused_read_stops_a_volume_with_a_rate_limit.py`, which is expected to fail.
