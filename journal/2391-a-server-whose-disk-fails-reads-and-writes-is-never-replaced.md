# 2391: A server whose slots fail both reads and writes is never replaced

**Found by** an independent test of the fixes of moves, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

`a_server_whose_disk_fails_reads_and_writes_is_never_replaced.py`, 150 s. P26; STORE: it "counts as down, and is replaced after its grace".
Each failed write makes the server start afresh, at most 30 s later. Each new run reports before it has probed its slots, so the grace begins again (11 times in 140 s). Journal 2065 names this trap, but avoids it only for reads.
With the default grace of 600 s it was still a member after 750 s, and had come up 30 times.
The first report races the next failure, and nearly always wins on a device whose reads take 20 ms. The script's grace of 100 s would need three lost races in a row to hide the bug.
Proposal: after a store's fault, report only once a slot has been written and read.

**Test.** `lab/reproducers/finds/moves/a_server_whose_disk_fails_reads_and_writes_is_never_replaced.py`, which is expected to fail.
