# 0110. L10: a killed server's write lands after its successor's

**How it showed.** `lab/audit/power/late_write.py` stalls the write-back of block 0 for 20 s at all six servers, kills
them, and starts them again at once. Block 1 is then acknowledged, and written back into the same page. When the old write
landed, every server reported one damaged block, and block 1 could not be read.

**The cause.** Transfers that were given to io_uring outlive their process. The lock on the data directory ended with the
process, so the next one started while they were in flight.

**The fix.** A transfer keeps its own file open. So the store holds a shared `flock` on every file that it opens, and a
start waits for an exclusive one on the journal and on each file of cells (`directory.rs`). The catalog is written by
threads, and a process does not end while one of those is in a system call.

**The tests.** `late_write.py` is a case of `lab/reproducers`. It failed without the fix, and passes with it, also with
`--ext4`. `a_store_opens_only_when_the_writes_of_its_predecessor_have_ended` needs no FUSE, and failed without the fix too.

**The cost.** A start waits for as long as the disk takes over the last process's writes, and logs that it does. The
processes of earlier releases take no such locks, so the first start after an upgrade does not wait for their writes.
