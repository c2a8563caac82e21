# 0873. N873: a flood of connections pushed out every guest that was negotiating

**How it showed.** A guest had the greeting of a gateway that takes 256 connections. Others then connected 640 times, from 64 addresses or by another attachment's socket, and the guest was hung up on. A steady flood that makes so many connections in
the few round trips of a negotiation does that at every attempt, so a guest that has lost its connection does not get back in.

**Cause.** All connections that had no attachment yet were one group, which lost its oldest.

**Fix.** That group loses the oldest connection of the source that has most. A source is an IP address, an attachment's own socket, or the shared socket (`crates/gateway/src/connections.rs`).

**Test.** `lab/reproducers/connection_flood.py`, also with `tcp`, fails without the fix and passes with it.

**Cost.** Each eviction looks at every source that is negotiating. Nothing tells a guest from a flood that shares its source, or that has about as many addresses as the gateway has free connections ([N1321](1321-a-flood-that-looks-like-the-guest.md)).
