# 0972. N972: a dormant source that is up withholds the piece that a block needs

**How it showed.** In a story at 4+2, in which nobody lies and no disk loses anything. Servers 0 to 4 hold a dead write B. Only server 1 has committed it, and is then down for a while. Server 0 is drained, and
becomes dormant. Server 4 dies, server 2 restarts, the volume is taken over, and server 1 comes back. The holder's read had not ended after ten minutes. If the source is not made dormant, the read ends.

**Cause.** Server 2 cannot catch up below B, since only three of its peers are there. And B cannot be finished, since its fourth piece is at the dormant source.

The stall is as old as [dormant sources](0152-dead-sources-block-a-close.md), but it took a source that had been down. Since [N643](0643-a-former-liars-hidden-piece.md) a member that is down is enough.

**State: open.** `also_if_that_source_has_become_dormant` is expected to fail. By reading, the wait ends when server 4 is back, or the whole block is written. No acknowledged write loses a piece, since dormant sources serve every rebuild.

**Considered, and not built.**

- To make only sources dormant that are down. Beside one dead member, a lying source could then keep every volume of the group from being opened, by being silent to closers alone.
- To use the source's piece. Members cannot know that no close has passed over B.
- To let server 2 catch up from three peers and the source. It cannot tell this run from one in which servers 1, 2 and 4 and a liar have acknowledged B, and its own disk is an old copy ([L20](0120-a-joiner-and-an-old-disk.md)).
