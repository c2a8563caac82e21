# 0200. A server is not in sync beside a peer that cannot confirm its start

**How it showed.** After the fix of [L3](0103-two-disk-faults-in-turn.md), a server that restarted or joined beside a dead, silent or full member stayed
`unconfirmed`. That breaks P24, which says that it gets in sync by itself. It serves, votes and counts for moves all the same.

**Beside a full peer: fixed.** A peer confirmed only when it lacked nothing. But a confirmation is about lone commits, and the peer's own pieces matter only
if it may stand for a source that had one. So outside a move it no longer waits for them. `a_server_that_restarts_gets_in_sync_beside_a_full_peer` shows it.

**Beside a dead or silent peer.** The server cannot tell a dead peer from one that is cut off, and has committed a version on the strength of a piece that is gone. In that case the next fault destroys an acknowledged write, as
`an_acknowledged_write_outlasts_them_while_one_link_is_down` shows. So "in sync" would be false. But such a version has had m+f tags, so most of the peers that answer know of it.

## A member that joins: fixed

**Rule.** A peer *clears* a notice if it has confirmed it, and nothing is pending there from before it entered its present epoch. A peer whose position has a source does so only once it is confirmed or cleared itself.
A member's *first* start needs no further confirmation once m − f peers have cleared it within one epoch.

**Why that is safe.** A member in its first incarnation has lost nothing, so its word ends no fault that the bound counts. The manager's moves did not wait for it before, and the sources still stay until every member has made its handover.
But the admin takes it to mean that the death of the source is over. So let a silent peer commit B, now or later, on m+f tags of which one is the source's.

- All those tags are of an epoch before the joining member's. A correct peer gave its own before it entered the present epoch, and then held B or had committed a higher version.
- Of the m − f ≥ 3f peers that have cleared the start, f may have given no tag. With the source as one fault, f − 1 may have been faulty when they cleared, and f others may lie later and make up a tag. That leaves one.
- If that one is a successor, and the tag was its source's, then its own start has been cleared or confirmed, and the same argument has already dealt with B.
- Otherwise it has committed B or a higher version, since only a commit removes a pending one. If it did so before it recorded the notice, its confirmation shows that m members have reached that version, just as the
  silent peer's would have. If it did so later, that was on tags of the present members, or on the word of 3f peers. Either way no version rests on the source's piece any more.

A source that takes another position leaves its successor without a source. By then it has been superseded, so that the successor holds its pending versions, or all members that stay have made their handovers.

**Tests.** `cleared_starts::`, whose last test plays 250 mixed stories. The mutants are `clears_beside_pending_versions`, `any_successor_clears` and `restarts_are_cleared`.

**Cost.** `IncarnationRecorded` has one more flag (`stonework-data/8`). A peer that always has something pending clears a start only after 15 s, since it learns the age of its versions from the search for abandoned ones. Beside an
unfinished write, the member stays unconfirmed until that is collected. So it does if more than 2f of its peers are silent, or are unconfirmed successors.

**A test that changed.** `lab/reproducers/dead_sources.py` waited until each new server was `unconfirmed`. It now waits until it is in sync, which demands more.

## A server that restarts: open

The rule must not be used for a restart. No epoch begins then, so the server's old tag can be joined by others that are given *after* the peers have cleared its start. A lying writer prepares B at the server alone, the server loses its disk and
gets in sync, and B is then prepared at four others, of which one has missed the notice and commits it. `a_restart_is_not_cleared_while_its_old_tags_could_count_with_later_ones` guards that.

**No rule can let every restart off, while members commit on tags alone.** Let X be cut off from its peers, but not from a lying client. The others see what they would if X were dead. Four of them lie in turn, each by giving a tag for a version B that
nobody holds, and each then restarts. Nothing else sets those restarts apart from harmless ones, so each server gets in sync, and no two are ever faulty together. The client now sends X the Prepare of B, and a Commit with the five tags. X sees what it would if
B had been written beside one dead member, so it commits B. The highest committed version then has one piece, and X gives tags for lower ones without storing them. No new field in a tag helps, since the liars fill it in.

**That does not cover a single restart,** as in the test. A tag could name the starts that its giver knows, so that the old tag does not count beside later ones. And only peers that *all* members have confirmed could clear a restart, so that
at 4+2 one or two servers are let off, and no more. By counting, that is safe unless three of those peers lie in turn, where it now takes four. It was not built. It would weaken the bound to change one word in `server list`, while the health stays `degraded`
as soon as a peer is down or a further server restarts.

The state ends when the peer is back or has been replaced. `a_server_that_restarts_gets_in_sync_beside_a_dead_peer` is expected to fail.
