# 0730. N730: the connections of detached volumes shut every guest out

**How it showed.** A volume was attached to the least gateway and detached, 16 times. Each time its guest opened 16 connections, and kept them. Another volume's guest was then refused.

**Cause.** An idle connection outlives its attachment, so that QEMU can flush after a migration. An attachment that had ended kept its share of connections, but did not count when [the shares](0662-sixteen-volumes-took-every-connection.md) were worked out.

**Fix.** On a full gateway, the connections of an attachment that has ended are evicted first (`crates/gateway/src/connections.rs`).

**Test.** `lab/reproducers/reserve_used_up.py detached` fails without the fix and passes with it.

**Cost.** On a full gateway, a migration's source can lose its connection before its last flush.
