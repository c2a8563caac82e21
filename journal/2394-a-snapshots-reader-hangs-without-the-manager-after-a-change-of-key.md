# 2394: A snapshot's reader hangs without the manager after another gateway's change of key

**Found by** an independent test of the fixes of keys, moves and the salvage, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

`a_snapshots_reader_hangs_without_the_manager_after_a_change_of_key.py`. **Caused by 02b67310, as a new trigger of the open bug 2313.** P130, P43.

The reader's gateway misses the turn of the epoch, and only the manager gives new grants. Journal 2200 names that need as a cost.

**Test.** `lab/reproducers/finds/salvage/a_snapshots_reader_hangs_without_the_manager_after_a_change_of_key.py`, which is expected to fail.
