# 1010. N1010: at 8+4, two liars that confirm restarts in turn hide two commits

**How it showed.** In a story that was written against the fix of [N970](0970-two-sources-at-8-4.md). Servers 0 to 9 hold a dead write B, and 0 and 1 have committed it. Servers 6 to 9 are rolled back, each in sync before the next. During each of
those recoveries, server 0 lies while server 1 is cut off, and then the other way round, so both confirm the restart. Both are then correct again. A close does not hear 2 and 3, and 4 and 5 hide B. The holder reads the old value, and two later liars finish B.
At most two servers are faulty at any moment.

**Cause.** N970 allows for f − 1 servers that hide a commit from a restarted one, since that is a fault itself. But they need not lie at the same moment. So B has eight pieces: two at members that have committed it and do not list it, two unheard, two hidden and two at later liars.
At 4+2 even one liar beside a restarted server is beyond the bound, and at 8+2 and 16+4 the count has room.

**Fix** (`doubtful` in `client/list.rs`). With its list, a member names for each peer the latest start since which it has compared everything. That is kept in memory only, so a liar's disk cannot claim it. B had m holders and escapes only with 3f, so at least f have restarted.
A member is therefore *doubtful* if it has not compared since the present starts of f members that the closer hears. Until it has made its handover, each source counts as one such start. A source that is heard and not dormant is doubtful too, since it compares nothing.
Where f is 2, the closer adds up to f doubtful servers to the unheard ones. The rule only makes a close wait, so it cannot make one miss anything.

**Tests,** in `hidden_writes::`. `nor_do_two_commits_that_were_hidden_in_turn_from_those_who_restarted` failed before the fix. `nor_if_those_two_liars_have_become_sources` plays the sources, and
`a_close_at_8_4_beside_f_silent_members_ends_once_the_others_have_compared` the end of the wait. The mutants are `lists_need_no_comparison` and `heard_sources_hide_no_commit`.
N970's `liars_become_no_sources` then survived its story, which is kept. A new test asserts that rule itself: `a_restart_at_8_4_is_unconfirmed_beside_one_silent_source`.

**Cost.** A list has 8 more bytes for each member (`stonework-data/8`). At 8+4, a close that misses two servers now waits while two others are doubtful, or one if it also counts an active source as unheard.

- After two restarts, that lasts until the members' next cycle of anti-entropy has ended, and beside two sources until their handovers. Two members that each hold a commit which nobody can finish make it last until one of the silent servers answers.
- Beside two active sources and two silent members, it lasts until the sources are dormant or dropped. Two liars that are silent only to closers can make that last until they are replaced ([N1113](1113-two-sources-and-two-liars-stop-a-close.md)).

With at most one server unheard nothing changes, unless the record is full. Nor does anything at 4+2 and 8+2, and at 16+4 only beside eight or more active sources. Nothing was timed.

**What was left.** Three liars that take turns during the same recoveries can hide three commits ([N1112](1112-three-liars-that-confirm-in-turn.md)).

**Considered, and not built.** A restarted member could list its placeholder, or stay unconfirmed while it has one. But a lying writer can send B to the other holders only after each recovery, and the two liars then commit it on the withdrawn tags. The member never hears of B.
