# 0911. N911: a server that is slower than the load does not get in sync

**This is open.** Two attempts have failed.

**How it showed.** `lab/promises/strict.py --only behind_lived_in` broke P24 in [three whole checks](../docs/AUDIT.md#the-runs-at-a51b7dc), on a machine with three to nine times as much load as cores.
A server of 96 MiB is paused for 10 s under overwrites that go as fast as they can, and is still rebuilding 150 s later. No answer is wrong, and the volumes work. It is in sync soon after the load ends.

**The cause** is slowness, and not starvation. The server was given counters, on a machine with three to four times as much load as cores. Its store was far behind in most turns of its loop, which pauses repairs. But repairs went on all the while,
mostly with a tenth to a third as many bytes as the guests' writes. In all 16 waits it was in sync after 11 to 47 s, so the failure itself was not seen again on this code.

A write waits for only m+f members, so the guests do not slow down for this one. What it cannot take in time it adopts from its peers, and it is not in sync before it has those pieces. If a block is overwritten before its piece is fetched, the
extent is resynced again, and the newer versions are owed. That ends only if the server, repairs included, gains on the load.

**What failed.** Each attempt ran beside the unchanged code, at the same time, with the script unchanged.

| | the waits, s | beside it, s |
|---|---|---|
| Repairs may add as many bytes to a store that is far behind as the guests' writes have | 12, 14, 62, 64, 146, and twice over 150 | 15 to 38 |
| Owed pieces go before further resyncs, as they do [during a move](0155-a-tenant-kept-a-member-out-of-sync.md) | 14 to 41, with a mean of 20 | 11 to 47, with a mean of 27 |

The first made it worse. The server then took fewer of the guests' writes, and came to owe more pieces than it repaired. The second was faster in only five waits of eight, and would make a restarted peer's confirmation wait
for a whole rebuild.

**What would cure it.** The guests would have to wait for a member that is behind. A liar could then slow every write by saying that it is, which is what a quorum is there to prevent. Or "in sync" would have to excuse adopted versions,
on which the end of a move relies. Neither was built.

**The tests.** `a_server_that_is_slower_than_the_guests_gets_in_sync` is expected to fail. The simulated disk has no queue, so the server loses the guest's writes and has a low throttle. Its two controls take away the load, and the throttle.
