# 2218: A queued write cannot be withdrawn

**Found by** reading ([1686](1686-stalls-that-the-long-checks-found.md)).

**How it shows.** A new connection waits for a departed client's write, until the manager finds room or refuses it. That takes nearly full disks, and a write that was already queued when its volume's quota fell.

**Cause.** Only a write that waits to be queued can be withdrawn.

**Open.** An untried fix is to let the withdrawal reach the queued pieces that wait for a verdict on space.

**Test.** `a_write_that_was_queued_when_its_quota_fell_can_be_withdrawn`, expected to fail. It plays the holder and the manager, and no gateway.
