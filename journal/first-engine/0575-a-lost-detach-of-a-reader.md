# 0575. N575: the detach of a reader succeeded though its change had been lost

**How it showed.** As [N420](0420-a-detach-that-was-lost-while-it-waited.md), but the node was a reader, and the old copy was from before its attachment. The command said "detached", and the reader's grant was still good.
By reading, `node remove` had the same hole for writers, since it took the generation to compare with from a later call.

**Cause.** A wait noticed a lost change only by the writers' generation, or by an attachment that was back.

**Fix.** It asks whether the manager still has the command's idempotency key, which is committed together with the change. A copy from before the command lacks that, whatever the change was.

The waits of all commands also go on while the manager is away, until `--wait` is over. They used to fail with "cannot reach the manager", also if the command itself was paused for 15 s in the middle of a call.
`detach_lost_with_manager.py` could have failed falsely in that way.

**Test.** `lab/reproducers/reader_detach_lost_with_manager.py` fails without the fix and passes with it.

**Tests that changed.** `detach_lost_with_manager.py` now kills the servers before it copies the manager's state. They could otherwise hear of a change that the copy lacks, such as the report of the holder's close, and
the script would time out in the recovery that follows. Its assertions are the same. `write_after_detach.py` has the new case `forgotten`, for which its relay survives a manager that is down.

**Cost.** One more request in each round of a wait, and one more kind in the control protocol. A command whose change a recovery has relearned from the servers says that it was lost, and can be run again.
