# 0200. A server is not in sync beside a peer that cannot confirm its start

**How it showed.** After the fix of [L3](0103-two-disk-faults-in-turn.md), a server that restarted or joined beside a dead, silent or full member stayed
`unconfirmed`. That breaks P24, which says that it gets in sync by itself. It serves, votes and counts for moves all the same.

**Beside a full peer: fixed.** A peer confirmed only when it lacked nothing. But a confirmation is about lone commits, and the peer's own pieces matter only
if it may stand for a source that had one. So outside a move it no longer waits for them. `a_server_that_restarts_gets_in_sync_beside_a_full_peer` shows it.

**Beside a dead or silent peer: open.** The server cannot tell its disk from a recent copy, and cannot tell a dead peer from one that
is cut off and has committed a version on the strength of a piece that the copy lacks. In that case the next fault destroys an acknowledged write, as
`an_acknowledged_write_outlasts_them_while_one_link_is_down` shows. So "in sync" would be false.

That holds only while such a version is pending at the peers that answer. It has had m+f tags, so of any m peers at least m − 2f correct ones hold it, a placeholder or a higher commit. The server could therefore perhaps do without a silent
peer, once all that m peers had pending at its start has been committed or replaced. The test's group has nothing pending. Such a rule was not tried, and must also allow for a version that the silent peer commits later on old tags.

**Considered, and not taken.** A member that joins in a move has lost nothing itself, and could be let off. But it stands for a server that may have died with such
a piece, and an admin takes its "in sync" to mean that this fault is over.

The state ends when the peer is back or has been replaced. `a_server_that_restarts_gets_in_sync_beside_a_dead_peer` is expected to fail.
