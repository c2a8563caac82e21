# A new server's share followed the machine's free space

**Found by** CI, in `membership::a_new_server_takes_its_share`. That run's message was not kept.

**How it showed.** The test waits until every server has its share of the shards, waits for `ok`, and asserts the shares again.
On a tmpfs whose size was set to between 48 and 61 GiB every 0.7 s, 1 run of 20 failed at that assertion, with `[11, 10, 11, 11, 10, 11, 11, 9]`.

**Cause.** A server without `capacity_bytes` claims a part of its file system's free space, and measures that once a second. Other tests take and free
gigabytes meanwhile, so for a moment the claims differ. A difference of a sixteenth changes a server's weight, and the manager rightly moves a shard.
The wait for equal claims that the test had been given before only covered its start.

**Fix.** The tests that count shards give each server 2 GiB, also those that they add: all that use `Busy` in `membership.rs`, the test of maintenance in `racks.rs`,
and `stalled_group.py`. The wait for equal claims is gone, and every assertion stays.

**Test.** The same test passed 20 runs of 20 on the swaying file system.

**Cost.** None to the product. Real servers that share a file system with a busy program still move shards when their claims differ, unless they have a capacity.

**It came back** when a model repeated the tests on a disk that others had nearly filled. A capacity only caps a server's part of the free space, so eight servers of 2 GiB still needed 16 GiB. A server that loses a shard after its claim has shrunk gets none for an hour, so the shares never evened out.
The Rust tests now give each server 512 MiB, with the same assertions. On a tmpfs that swayed between 7 and 13 GiB, the two tests of shares failed in 6 runs of 9 before that, and in none of 8 afterwards.
