# 2218: A queued write cannot be withdrawn

**Found by** reading ([1686](1686-stalls-that-the-long-checks-found.md)).

**How it showed.** A new connection waited for a departed client's write, until the manager found room or refused it. That took nearly full disks, and a write that was already queued when its volume's quota fell.

**Cause.** Only a write that waited to be queued could be withdrawn.

**Fix.** The withdrawal also reaches the queued pieces that wait for a verdict on space. Their holes are refused, as the manager's refusal would have them, and other requests' pieces wait on.

**Test.** `a_write_that_was_queued_when_its_quota_fell_can_be_withdrawn`. It plays the holder and the manager, and no gateway.
