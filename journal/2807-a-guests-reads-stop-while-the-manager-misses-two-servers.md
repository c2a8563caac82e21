# 2807: A guest's reads stop when its reader leaves while the manager is cut off from two servers

**Found by** an independent test of the fix of [2801](2801-a-writer-that-only-read-opened-its-volume-too-soon.md), by a model, on real processes. It also shows at 16dfd0b0.

**How it shows.** The manager cannot reach two of six servers, which the hosts reach. An exclusive guest's reader is detached, and the guest's reads hang (P19, P43).

**Cause.** The guest has its quorums, and opens the volume. That fences the shared log, and the manager cannot record the close.

**Open.** An untried fix is that the manager holds such an opening back, and the guest shares until it is granted.

**Test.** `lab/reproducers/finds/suspects/a_guests_reads_stop_when_its_reader_leaves_while_the_manager_misses_two_servers.py`, which is expected to fail.

**Fixed** by [3000](3000-the-mode-follows-the-attachment.md): a reader's leaving no longer makes the guest open the volume. The script passes.
