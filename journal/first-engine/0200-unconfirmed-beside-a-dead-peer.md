# 0200. A server is not in sync beside a peer that cannot confirm its start

**How it showed.** After the fix of [L3](0103-two-disk-faults-in-turn.md), a server that restarted or joined beside a dead, silent or full member stayed
`unconfirmed`. That breaks P24, which says that it gets in sync by itself. It serves, votes and counts for moves all the same.

**Beside a full peer: fixed.** A peer confirmed only when it lacked nothing. But a confirmation is about lone commits, and the peer's own pieces matter only
if it may stand for a source that had one. So outside a move it no longer waits for them. `a_server_that_restarts_gets_in_sync_beside_a_full_peer` shows it.

**Beside a dead or silent peer.** The server cannot tell a dead peer from one that is cut off, and has committed a version on the strength of a piece that is gone. In that case the next fault destroys an acknowledged write, as
`an_acknowledged_write_outlasts_them_while_one_link_is_down` shows. So "in sync" would be false. But such a version has had m+f tags, so most of the peers that answer know of it.

## A member that joins: tried, and undone

A peer *cleared* a notice if it had confirmed it, and had nothing pending from before its present epoch. A member's first start needed no further confirmation once m − f peers had cleared it.

The argument was about the source, whose tags are all of earlier epochs. Of those m − f ≥ 3f peers, f may have given no tag, f − 1 may have been faulty, and f may lie later. That leaves one, which would still have the version pending.
But it assumed that a member in its first incarnation has given no tag before. A former liar may have, and the rule then lost an acknowledged write: [N930](0930-a-false-first-start.md).
`a_replacement_gets_in_sync_beside_a_dead_member` is expected to fail.

## A server that restarts: open

That rule would not do for a restart even without a lying server. No epoch begins then, so the server's old tag can be joined by others that are given *after* the peers have cleared its start. A lying writer prepares B at the server alone, the server loses its disk and
gets in sync, and B is then prepared at four others, of which one has missed the notice and commits it.

**No rule can let every restart off, while members commit on tags alone.** Let X be cut off from its peers, but not from a lying client. The others see what they would if X were dead. Four of them lie in turn, each by giving a tag for a version B that
nobody holds, and each then restarts. Nothing else sets those restarts apart from harmless ones, so each server gets in sync, and no two are ever faulty together. The client now sends X the Prepare of B, and a Commit with the five tags. X sees what it would if
B had been written beside one dead member, so it commits B. The highest committed version then has one piece, and X gives tags for lower ones without storing them. No new field in a tag helps, since the liars fill it in.

**That does not cover a single restart,** as in the test. A tag could name the starts that its giver knows, so that the old tag does not count beside later ones. And only peers that *all* members have confirmed could clear a restart, so that
at 4+2 one or two servers are let off, and no more. By counting, that is safe unless three of those peers lie in turn, where it now takes four. It was not built. It would weaken the bound to change one word in `server list`, while the health stays `degraded`
as soon as a peer is down or a further server restarts.

The state ends when the peer is back or has been replaced. `a_server_that_restarts_gets_in_sync_beside_a_dead_peer` is expected to fail.
