# 2207: A host hoards all room

**Found by** reading, as the threat model's limits say. The test then showed that the host need store nothing.

**How it showed.** Other tenants' new blocks get ENOSPC on nearly empty disks, and that outlasts a holder's grace. That takes one lying host that asks for all room, for a volume that is larger than the free space.

**Cause.** The manager believes what a holder says that it needs, up to its volume's size. A host can likewise take three quarters of the room for logs, which only slows the others, and has no test.

**Fix.** A need is still granted. But while others lack room, the holder keeps only what twice its stored parts and 2 MiB would need, by the word of f+1 members. The rest is won back as a wish is.

**Not chosen.** A need that expires could be renewed by empty commits.

**Cost.** On full disks, a correct holder that has just been granted a large first write may be told to commit. A deaf liar still costs its neighbours ENOSPC until the steward deposes it. The room for logs is unchanged.

**Tests.** `a_host_that_asks_for_all_room_and_writes_nothing_keeps_no_neighbour_out` and `a_host_that_keeps_asking_for_all_room_keeps_no_neighbour_out`.
