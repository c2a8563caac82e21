# 1210. N1210: losses that were found one by one kept a server unconfirmed

N1210 is fixed, except on a disk that [keeps failing reads](1211-a-pass-during-failed-reads.md) and on a file system [without room for the catalog](1212-a-pass-without-room-for-the-catalog.md). It cost time and no right answer. It is older than [N1160's fix](1160-a-counter-came-round.md).

**How it showed.** `stonework-lab torture --duration 1500 --code 8+4 --seed 893460752` failed at `fb09e22`, in round 114. The file that held most of a running server's cells had been cut short.
After 120 s that server was still `unconfirmed` in two of its 13 groups. It had counted 3,525 damaged blocks, and had started over in some group hundreds of times, ever more seldom.

**The cause.** A start looks for short files, and scrubs at once if it finds one. A running store did not, so it found each lost slot only when something read it. For each such find the member takes a new incarnation,
which every peer must confirm. Peers hurry only 16 of those comparisons in a row, and then leave 7.5 s between two. A group was thus not in sync until the load had found so many of the lost slots that the next find took longer than that.
Torture orders its scrub only after the health is `ok`.

**The fix.** A store that has found ten losses since its last pass ended begins a pass at full speed. The losses then end with that pass. Neither the protocol nor a format has changed.

**The cost.** That pass competes with the guests, for about 3 hours on a full disk by [calculation](../docs/SCALE.md), and a disk that keeps losing slots is scrubbed again and again. So is, once after each start,
a disk with many lost blocks that could not be repaired. The effect on latency was not measured. Like every pass, it ends with a new edition of the catalog.
On a file system that another program has filled, that brought [N1163](1162-a-ballast-that-is-too-small.md) forward, which was N1212. The member is `unconfirmed` in a group for as long as the pass keeps finding losses there.

Unlike a start on damaged files, the pass does not itself make the server show as rebuilding, so a server can still say that it is in sync while it has rot that nothing has read.

**The test.** In `a_running_store_that_keeps_finding_losses_looks_for_the_rest_at_once`, a guest reads one block a second. Without the fix, 256 of those seconds bring a new loss. With or without it, no block is lost twice.
`losses_that_nobody_repairs_start_only_one_pass` shows that the passes end.
`one_bad_page_starts_no_scrub` holds the other side. No test in CI covers the count of spilled pieces, or the whole way from the losses to the status.

**With real processes.** Torture ran at 8+4 with `--only server-kill`. After 45 s, `cells-5` of a server that had just restarted was cut to two fifths.

| build | outcome |
|---|---|
| from before N1160's fix | After 120 s the server was unconfirmed in 6 groups. |
| `fb09e22` | After 120 s it was unconfirmed in 5 groups. |
| with this fix | In each of three runs, the health was `ok` again within about 13 s. |

Each of the first two was run once, which cannot tell whether N1160's moves have changed the odds. The fix also passed
13 rounds of rot, kills and cuts at 8+4, in which two stores began such a pass. The run that first failed was not repeated whole.
