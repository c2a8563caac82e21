# 2524: Volumes never open after their gateway's crash

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Five volumes' logs took 240 s to close, on disks of 20 ms an operation. None opened in 800 s (P7, P22).

**Cause.** The holder was deposed after `holder_grace_seconds`, and deposed the steward 30 s later. Only a new log reset `owing_since`, so the holder was then deposed at once, and no later closer got more than 30 s.
The closers also sent copies of the requests that waited at the disks, which made each attempt slower ([2521](2521-busy-guests-reads-starve.md)).

**Fix.** The steward reports its progress: an entry decided, a block merged or a segment stored. Its two limits, the turn and the restart, count from the last such report.
If its work is interrupted all the same, the holder's clocks start anew, and every closer's limits double until the next commit, up to 32 times.

| option | verdict |
|---|---|
| Only double the limits | It ends, but throws away several attempts. It is kept for the steps that report nothing, such as a walk of the index, and for a steward that cannot reach the servers. |
| Believe a holder that says it progresses | A liar would keep the volume for ever. The steward is trusted, so only its word counts. |
| Count any reply as progress | A close that retries for ever gets replies too, and would never give up its place among the 32. |
| Keep decided entries across attempts | The attempts are in different processes, and with this fix there are at most two. |
| Fetch entries in batches | It makes closes faster, but some disk is always slower. It also changes the protocol. |

**Cost.** A holder whose own close outlasts its limit still loses that attempt, and waits for the steward's. So these five volumes open after 180 s and 240 s more.

**Test.** `slow_disks::` in the manager's tests, and `lab/reproducers/finds/slow/volumes_never_open_on_hard_disks_after_their_gateway_restarts.py`.
