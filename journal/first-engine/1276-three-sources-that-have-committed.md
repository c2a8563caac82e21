# 1276. N1276: a write that three sources have committed escaped a close, and N1277, its price

**How it showed.** In a story at 4+2, written against [the survey](1110-a-half-committed-write-outlasts-two-moves.md#the-fix). It is N1110 with the moves before the close. Servers 0 to 4 hold a dead write B. Servers 0 to 2 commit it and are
replaced, while server 2 hides its commit. Server 3 lies next, and hides B from a close that hears everybody but server 4. It then has two members rebuild B from the sources, and the moves end. The holder reads the old value, and then B.

**Cause.** A source makes no survey, and so does not list what it has committed. At 4+2 the closer took all servers but f for enough, however many of them were sources.

**Fix** (`client/list.rs`). B has m correct holders. All servers but f now suffice only if the unheard members and the sources are fewer than m, so that one of those holders is a member that is heard. They also do if the unheard
servers, the active sources and 2f are fewer than m, since B then has too few pieces. A first form counted only active sources, and the story gave the same wrong answer with one of the three dormant.

**Tests.** `nor_if_three_sources_have_committed_it` and `nor_if_one_of_those_three_is_dormant`. The mutants are `all_heard_holders_may_be_sources`, which is the old rule, and `dormant_holders_list`.
At 4+2 the new rule also stops the story of a full record, so `full_records_need_no_handover` now breaks both rules. No story shows the older rule alone.

## N1277: three sources and one liar at 4+2

**Open.** It is the fix's price, and a stall. Beside three sources that are not all dormant, a close must hear every member: `a_volume_is_opened_beside_three_sources_and_a_member_that_sends_no_list` is expected to fail.
By counting, it waits beside four sources even if everybody answers, unless at most one is active. At 8+2 that takes seven sources, and at 8+4 and 16+4 nothing changes.

By reading, it lasts until the moves end or the sources are dormant, as [N1113](1113-two-sources-and-two-liars-stop-a-close.md) does. Sources that made surveys would cure it. No format changes, and nothing was timed.

## A liar that throws away what it has tagged

Two sources are enough for the same wrong answer if a liar has given the fifth tag without keeping its piece, and then goes on without a restart. That server has lost data and has not recovered, so the next liar is a second fault.
A rule against it was built, and not kept: every close beside two sources and one silent liar waited, and two stories failed for that.
