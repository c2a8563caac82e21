# 2329: A standby's write that fails with `OutOfRange` fences the running guest

**Found by** an independent test of the clients, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Kind:** other promise. **Promises:** P100 ("nothing was done"), P49.
- **Script:** `a_standbys_refused_write_fences_the_holder.py`. With `empty`, a write of no bytes does the same.
- **Trigger:** plain use of the library. NBD clients are spared, since the gateway checks first.
- **Cause:** the takeover begins before the request is checked (`crates/client/src/network.rs:386`, `crates/client/src/opening.rs:53`; the check is at `crates/volume/src/handle.rs:455`).
- **Shown:** 3 of 3, and 1 of 1 with `empty`. **Control** (a read past the end): 0 of 4.
- **Fix:** apply `Request::at_once` in `Network::receive`, before the limiter. That also fixes [2328](2328-a-refused-read-stops-a-volume-with-a-rate-limit.md).

**Test.** `lab/reproducers/finds/clients/a_standbys_refused_write_fences_the_holder.py`, which is expected to fail.
