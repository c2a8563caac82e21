# 1350. N1350: a long trim exhausted the simulator

**The simulator is fixed, and the product is unchanged.** The seed breaks no promise.

**How it showed.** Seed 5100009807, at 4+2, was stopped after some six minutes, with 20 GB of memory ([N1341](1341-a-write-and-a-trim-split-a-quota.md)).

**Cause.** A sharer trims 500 extents, and the trace shows it advancing steadily. Each trimmed block gets a record and an empty piece, and the simulated disk had an entry for each. That cost twice.

- Since [N1191](1191-a-lost-trim-that-the-simulator-does-not-watch.md), `check_disks` walked all entries of all disks after every sync, to find where neighbouring blocks differ. That was most of the time.
- Each server keeps up to 24 old disks to roll back to, and each is two full copies. That was the memory, and is older than N1191.

**Fix.** The simulated disk keeps runs of equal blocks, in `lab/sim/src/runs.rs`. A copy costs one entry for each run, and the ends of the runs are the blocks to judge. The check judges every block that it judged before.
The change is listed for [a second reader](1100-changed-tests-and-their-second-reader.md).

**What the seed shows.** It passes every check, in about 12 s and 160 MB. Its trace is the same as before, as far as the old simulator got. The fixes of N1270 and N1340 have since changed its schedule, and it passes both with and without them.

**Cost.** Before and after, 2,001 seeds at 4+2 and 40 at 8+4 gave the same digests, in about the same CPU time. They were drawn from all four kinds of seed, and included that of N1191.

**Tests.** `a_trim_of_500_extents_breaks_no_promise_in_seed_5100009807`, in `first_seeds.rs`, replays the seed. It asserts nothing of time or memory. `runs_agree_with_a_plain_map_and_are_as_few_as_possible` tests the runs.

**An attempt that failed.** To keep only the records as runs left the walk and the copies of the empty pieces, and the seed was still past 4 GB after 40 s.
