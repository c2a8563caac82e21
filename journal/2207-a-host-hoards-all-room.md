# 2207: A host hoards all room

**Found by** reading, as the threat model's limits say. The test then showed that the host need store nothing.

**How it shows.** Other tenants' new blocks get ENOSPC on nearly empty disks, and that outlasts a holder's grace. That takes one lying host that asks for all room, for a volume that is larger than the free space.

**Cause.** The manager believes what a holder says that it needs, up to its volume's size. A host can likewise take three quarters of the room for logs, which only slows the others, and has no test.

**Open.** An untried fix is to take back a quota that has stayed unused while others lack room.

**Test.** `a_host_that_asks_for_all_room_and_writes_nothing_keeps_no_neighbour_out`, expected to fail. It passes without the petition. Its first form blamed litter, but failed without any.
