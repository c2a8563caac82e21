# 1210. N1210: losses that are found one by one keep a server unconfirmed

**Fixed, but for a disk that reads nothing.** A fix was built, undone, and [brought back](#the-second-fix). The bug costs time and no right answer. It is older than [N1160's fix](1160-a-counter-came-round.md).

**How it showed.** `stonework-lab torture --duration 1500 --code 8+4 --seed 893460752` failed at `fb09e22`, in round 114. The file that held most of a running server's cells had been cut short.
After 120 s that server was still `unconfirmed` in two of its 13 groups. It had counted 3,525 damaged blocks, and had started over in some group hundreds of times, ever more seldom.

**The cause.** A start looks for short files, and scrubs at once if it finds one. A running store did not, so it found each lost slot only when something read it. For each such find the member takes a new incarnation,
which every peer must confirm. Peers hurry only 16 of those comparisons in a row, and then leave 7.5 s between two. A group was thus not in sync until the load had found so many of the lost slots that the next find took longer than that.
Torture orders its scrub only after the health is `ok`.

**The fix that was undone** (`bb3822e` and `16006cf`). A store that had found ten losses since its last pass ended began a pass at full speed. That ended the trickle, but brought three new bugs:

- [N1211](1211-a-pass-during-failed-reads.md): a moment of failed reads cost a whole disk.
- [N1212](1212-a-pass-without-room-for-the-catalog.md): the end of the pass stopped all writers on a file system without room.
- [N1213](1213-a-scrub-that-reported-no-damage.md): `stonework scrub` said that it had found no damage on a rotten disk, since it counts only what turns up after the order, and the store's own pass had come first.
  [The check of the promises](../docs/AUDIT.md#the-run-at-e950a04) found that, in `full_and_forgetful`.

The first two were cured by beginning no pass in those cases, which left N1210 open there. No cure for the third was tried then.
N1210 costs only time, so it was the lesser bug, and the fix was undone.

**The tests.** In `a_running_store_that_keeps_finding_losses_looks_for_the_rest_at_once`, a guest reads one block a second. Without the fix, 256 of those seconds bring a new loss, though no block is lost twice. The
`losses_end_soon_…` tests add a full file system, a bad page, and a disk that reads nothing. No test in CI covers the whole way from the losses to the status.

**With real processes.** Torture ran at 8+4 with `--only server-kill`. After 45 s, `cells-5` of a server that had just restarted was cut to two fifths.

| build | outcome |
|---|---|
| from before N1160's fix | After 120 s the server was unconfirmed in 6 groups. |
| `fb09e22` | After 120 s it was unconfirmed in 5 groups. |
| with the undone fix | In each of three runs, the health was `ok` again within about 13 s. |

Each of the first two was run once, which cannot tell whether N1160's moves have changed the odds. The fix also passed
13 rounds of rot, kills and cuts at 8+4, in which two stores began such a pass.

## The second fix

Ten losses begin a pass at full speed again, and now without conditions, since the three bugs are cured where they arise.

- A pass [retries a failed read](1240-a-passing-read-error.md), so failed reads count as losses like any other.
- A pass that losses have begun only reads if the file system has no room for a new catalog when its reads end.
- An ordered scrub [reports the damage that was found before the order](1241-damage-that-was-found-before-the-order.md).

**Its cost.** Ten losses make a server read its whole disk at full speed. A pass that only reads counts as a pass, so the journal and the catalog wait for the next one to be replaced.

**What is left.** A pass waits for a disk that reads nothing, because it cannot tell whether that will end. Reads then still find the losses one by one, and `losses_end_soon_on_a_disk_that_fails_reads_for_good` is expected to fail.
That test wants the pass to give up on the whole disk within 20 s, which would bring N1240 back for every longer outage.

**With real processes.** The case with the cut `cells-5` passed twice, and so did `full_and_forgetful` once, and the part `disks` of the audit.
That part's story `rot` failed once when it was run alone, since its scrub found no damage. The story was wrong. Run alone, it struck while all data was still in the journal, which a scrub replaces without reading it.
A build without these fixes found no damage in two of three such runs. In one the server had no file of cells yet, and in the other only one of 136 KiB. The story now [begins with a scrub](1100-changed-tests-and-their-second-reader.md).
