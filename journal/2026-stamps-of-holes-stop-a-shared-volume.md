# 2026: The stamps of trimmed holes stop a shared volume

**Found by** an independent test of sharing, by a model.

**How it showed.** On full disks, a sharer discarded some thousands of scattered holes. No overwrite or trim was answered after that.

**Cause.** Each trim left a stamp. Their tree grew until it had taken the reserves, and every later log had no room.

**Fix.** In a log that takes no new blocks, a trim of holes gets no entry, as was the rule already in a log without room. New stamps there are then bounded by the volume's data. Each trim in such a log costs a lookup.

**Not built.** A close could replace all stamps by a mark that they are forgotten, at the price of an error for an interrupted writer. The guess was that overwrites of single sectors would need that.
But each of 16,384 sectors was overwritten by itself on full disks, in 487 closes, and the quota that the volume needed did not grow. Larger volumes were not tried.

**Test.** `a_sharers_trims_of_holes_store_nothing_on_full_disks`.
