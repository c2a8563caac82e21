# 2392: A full server that restarts cleanly never gets back what rot destroyed

**Found by** an independent test of the fixes of moves, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

`a_full_server_that_restarts_never_gets_back_what_rot_destroyed.py`, 90 s. P25.
It spends the freed slots on parts that it never had, so a volume that read without two servers now hangs. Journal 2063 admits this under "Cost", but it is in no list of bugs.
Cause: `DamagedParts` is only in memory. The script showed it 4 times of 4.

**Test.** `lab/reproducers/finds/moves/a_full_server_that_restarts_never_gets_back_what_rot_destroyed.py`, which is expected to fail.
