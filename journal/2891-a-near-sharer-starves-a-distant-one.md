# 2891: A near sharer starves a distant one

**Found by** an independent test of the core, by a model, on real processes. The threat model knew it only of a liar.

**How it shows.** On full disks, where a log holds about one write, one sharer overwrites steadily. Another, whose round trips take 400 ms, gets no answer to a read or an overwrite of 4 KiB in 35 s (P7, P35, P42). There is no fault.
Full disks only make the logs short. Any writer that fills each log within a few of another host's round trips does the same.

**Cause.** A write's two rounds must fall within one log. A read must find one log open, and then fetch its path through one commit's index before a later commit has replaced that. Nothing makes a log last that long.

**Open.** We reran the script after [2890](2890-a-busy-guest-starves-a-large-read.md), which frees a read's data from the closes, and both requests still starve. In the test's cluster, whose logs last a third of a second, a read of 32 MiB now ends with round trips of 100 ms, and not of 200 ms.

A fix must slow the near writer. The distant host would tell the manager that it starves, and the manager would keep the next log open for longer, within a limit against liars. That takes a new petition, and we have not tried it.

**Tests.** `a_distant_sharer_reads_beside_a_busy_one` and `a_distant_sharer_writes_beside_a_busy_one` are expected to fail. So is `lab/reproducers/finds/suspects/a_near_sharer_starves_a_distant_one_on_full_disks.py`, which the suite does not play, since it depends on the machine's speed.
