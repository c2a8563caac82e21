# 1251. N1251: an overdue source that had taken a shard counted as a member that is down

**Fixed.** It came with the fix of [N1190](1190-an-overdue-source-beside-a-liar.md). No answer was wrong.

**How it showed.** By reading, and then in a test of the manager. An overdue source takes the shard of a member that is drained, and its next report is 3 s late. The manager makes the leaver dormant, though that is not overdue and no server is down.
That risked [N972](0972-a-dormant-source-that-is-up.md) for nothing.

**Cause.** The manager keeps a source's word until its next report, and applied it to members too.

**Fix.** The word counts only while the server is a source.

**Test.** `an_overdue_source_that_takes_a_shard_does_not_count_as_a_member_that_is_down`, in the manager's `membership::`.

**Cost.** None.

**Attacks that found nothing.** The simulator ran 4,000 seeds at 4+2 in which every liar that is a source says that it is overdue, and the same seeds with every source saying so. None failed. Those two changes of the simulator were not kept.
