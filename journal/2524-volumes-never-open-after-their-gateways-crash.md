# 2524: Volumes never open after their gateway's crash

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Five volumes' logs took 240 s to close, on disks of 20 ms an operation. None opened in 800 s (P7, P22).

**Cause.** The holder was deposed after `holder_grace_seconds`, and deposed the steward 30 s later. Only a new log reset `owing_since`, so the holder was then deposed at once, and no later closer got more than 30 s.
The closers also sent copies of the requests that waited at the disks, which made each attempt slower ([2521](2521-busy-guests-reads-starve.md)).

**Fix.** The steward reports its progress: an entry decided, a block merged or a segment stored. Its two limits, the turn and the restart, count from the last such report.
If it stalls all the same, the holder's clocks start anew, and every closer's limits double until the next commit, up to 32 times. Cleaning reports no progress, since it keeps what it has committed and must leave room for closes.

**A wrong guess.** At first any interruption of the steward earned that time. But a liar can have its own log fenced, and then take it from a steward that has deposed nobody, again and again. Now only a stall counts, and the steward has its turn whenever the holder has failed, whether or not it had the volume open.

| option | verdict |
|---|---|
| Only double the limits | It ends, but throws away several attempts. It is kept for the steps that report nothing, such as a walk of the index, and for a steward that cannot reach the servers. |
| Believe a holder that says it progresses | A liar would keep the volume for ever. The steward is trusted, so only its word counts. |
| Count any reply as progress | A close that retries for ever gets replies too, and would never give up its place among the 32. |
| Keep decided entries across attempts | The attempts are in different processes, and with this fix there are at most two. |
| Fetch entries in batches | It makes closes faster, but some disk is always slower. It also changes the protocol. |

**Cost.** A holder whose own close outlasts its limit still loses that attempt, and waits for the steward's. So these five volumes open after 180 s and 240 s more.

**Test.** `slow_disks::` in the manager's tests, and `lab/reproducers/finds/slow/volumes_never_open_on_hard_disks_after_their_gateway_restarts.py`.
