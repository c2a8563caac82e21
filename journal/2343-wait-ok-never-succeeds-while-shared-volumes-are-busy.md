# 2343: `status --wait-ok` does not succeed while many shared volumes are busy

**Found by** an independent test that checked recorded requests, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Kind:** other promise. It is the wait of P28 and P104, and what OPERATING tells an admin to do between racks. P24 holds, since the servers are in sync.
- **Trigger:** plain use, with no fault: 24 small shared volumes with two writers each. The wait fails after 65 s. With the same guests on volumes of their own it succeeds in 1 s.
- **Cause:** with a check, every fenced log counts as `degraded` (`log_trouble`, `crates/manager/src/status/health.rs:297-300`), even if that close began long after the check. A busy shared log is closed several times a second,
  so the wait needs a moment in which no volume closes and no server is "comparing its data". The plain health flickers between `ok` and `degraded` too.
  At 42 servers, all up, `status` then also said "reads may hang in group 52 ... 20 members may lack data", since a guest was slow.
- **Script:** `wait_ok_never_succeeds_while_shared_volumes_are_busy.py`: 2 of 2; control 0 of 2. It is a matter of chance, and was seen on a busy machine: with 16 volumes it showed in 1 of 2.
- **Fix:** count only the closes that had begun when the check began, and let each volume pass the check once.

**Test.** `lab/reproducers/finds/record/wait_ok_never_succeeds_while_shared_volumes_are_busy.py`, which is expected to fail.
