# 2802: A reader stops the reads of a guest that is cut off from two servers

**Found by** an independent test that checked recorded requests against every promise, by a model, on real processes.

**How it shows.** An exclusive guest's host cannot reach two of six servers, which the manager reaches. A reader is attached, and the guest's reads hang, also after that has left (P19, as the host sees it).

**Cause.** The holder waits for quorums before it shares the volume. The steward excuses a holder only by the manager's view, so it deposes this one, which cannot open the volume again.

**Open.** No fix has been tried. A holder that could plead its own view could also keep readers away for ever by lying.

**Test.** `lab/reproducers/finds/suspects/a_reader_stops_the_reads_of_a_guest_that_is_cut_off_from_two_servers.py`, which is expected to fail.

**Fixed** by [3000](3000-the-mode-follows-the-attachment.md). If the reader waits for a write that the guest cannot commit, the steward still deposes the guest, which opens the idle volume again and reads on. The script passes, also with `uncommitted`.
