# 0662. N662: sixteen volumes took every connection of a small gateway

**How it showed.** Since the fix of [S5](0135-a-gateways-memory.md), the least gateway takes 256 connections. Sixteen guests opened 16 each, and every other guest was refused.

**Cause.** An attachment's first 16 connections were never evicted, however low the limit.

**Fix.** An attachment keeps 16 only if the limit allows that many for each. Otherwise it keeps an even share, and at least one (`crates/gateway/src/connections.rs`). So if an attachment has less than its share on a full gateway, somebody has more,
and gives way. That holds while the attachments are no more than the limit.

**Test.** `lab/reproducers/reserve_used_up.py many` fails without the fix and passes with it.

**Cost.** On a full gateway, a correct client with more than an even share can lose its newest connection, also to a stranger. Before, the newcomer was refused.

**Changed test.** `whoever_has_most_gives_way_and_a_guests_own_connections_never_do` passes a share that sets no limit. Its assertions are the same.
