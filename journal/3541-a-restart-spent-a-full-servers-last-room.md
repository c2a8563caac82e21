# A restart spent a full server's last room

This ends [3501](3501-a-full-server-may-not-get-a-rotten-part-back.md), whose first guess was right.

**Cause.** A store keeps its last eighth only if it has been promised more than it has. It learned that from the loop's housekeeping, 200 ms after the start. The manager's first orders came sooner, and let rebuilds begin.
A server of 32 MiB that had 2.7 MB free so had 0.2 MB after one restart, in every play. Rotten parts then competed with new ones for single slots, and a closer would have found no room there.

**Fix.** Each report tells the store too, and no rebuild begins before the first.

**Test.** `restart_of_a_full_server.py`.

**The second guess** needs a segment that is partly held and partly never was, which only a rebuild that failed halfway leaves. It was not pursued.
