# 2522: A shared volume hangs for good

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Two sharers filled their log with small writes, on disks of 10 ms an operation. No request ended in 600 s (P7, P42).

**Cause.** A close reads each entry by itself. `review_closer` drops it after `LONGEST_CLOSE`, and the next starts from nothing.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/slow/a_shared_volume_on_hard_disks_hangs_for_good.py`, which is expected to fail.
