# 0970. N970: at 8+4, a dead write escaped a close beside two sources

**How it showed.** In stories that were written against the fix of [N643](0643-a-former-liars-hidden-piece.md). Ten servers hold a dead write B. Server 0 commits it, and is replaced. Four members lose B in turn, each in sync before the next.
Server 1 is replaced too. A close misses B, the holder reads the old value, and two later liars finish B. At most two servers are faulty at a time.

**Cause.** B's eight pieces came about in two ways, and the counts allowed for seven.

| committed at a source that is heard, which does not list it | unheard | hide B from the close | lie later |
|---|---|--:|--:|
| server 0 | two members and source 1 | 2 | 2 |
| server 0, and server 1, which lied while the four restarted | two members | 2 | 2 |

The argument took it that a close leaves f servers unheard, but at 8+4 it could leave three. And a restarted member looked at the sources' commits only if there were two.

**Fix.**

1. A close that leaves more than f servers unheard counts every active source as unheard (`client/list.rs`).
2. A restarted member allows for f − 1 peers that hide a commit, and become sources later. So at 8+4 it goes through the extents of a single source too (`member/source_commits.rs`).

Neither changes anything at the other codes.

**Tests.** Three stories of `hidden_writes::` call `commit_at_two_sources`, and all three failed before the fix. The mutants are `heard_sources_list_all` and `liars_become_no_sources`.
The liar `imitate` of that module now also confirms its peers' starts.

**Cost,** at 8+4 only. Beside two active sources, a close waits while two members and one of those sources are silent. A server that restarts beside one active source is unconfirmed until it has
gone through that source's extents. If the source is dead, that lasts until the move ends or the source is dormant. No format changes.

**A second reading** broke rule 2: the f − 1 holds at each moment, but two liars can take turns. That was [N1010](1010-two-liars-that-confirm-in-turn.md).
