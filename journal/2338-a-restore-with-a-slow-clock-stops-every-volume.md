# 2338: A restore with a slow clock stops every volume, also once the clock is right

**Found by** an independent test of suspected losses, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_restore_with_a_slow_clock_stops_every_volume.py` (needs libfaketime). **Hang.** P7, P85. **No server is faulty.**

- **Trigger:** an ordinary fault. The clock is an hour slow for only the manager's first 2 s, as before NTP steps it. `resume` and `--wait-ok` succeed. A restarted gateway reads nothing for 65 s, and no log speaks of a clock or a term.
  A restart of the manager cures it, and the data is right.
- **Cause:** the term is fixed at the start (`crates/manager/src/registry/mod.rs:183`). Members answer a `Promise` of a lower term, but refuse its proposals with a bare `Conflict` (`crates/member/src/member.rs:417-435`).
- **Shown:** 4 of 4. **Control:** 0 of 3. **Fix:** have members say their promised term, and begin a higher one when f+1 do.

**Test.** `lab/reproducers/finds/suspects/a_restore_with_a_slow_clock_stops_every_volume.py`, which is expected to fail.
