# 1324. N1324: after a forced `resume`, a volume waits beside two joiners and a dead member

**Open.** It is the price of [N741](0741-a-joiner-undid-a-confirmed-deletion.md)'s fix, and had no test. It breaks P7 for a host that has yet to open the volume, and loses no data.

**How it showed.** Seeds 1149 and 30033 of `hostile_schedules` [led to it](1284-a-report-that-was-given-up.md). In a test at 4+2, two servers are replaced while a third keeps those moves from ending. That one then dies, and the manager is
forced on from a copy that lacks the moves. The other five members are up and in sync, but the volume cannot be attached. It can once the dead one is back.

**Cause.** While a member has yet to show its records, the new members of unfinished moves do not count among the m that a volume's next record waits for. Only three are left.

**Test.** `a_volume_is_attached_after_a_forced_resume_beside_two_joiners_and_a_dead_member` is expected to fail.

**Not built.** To count the joiners would bring N741 back, in which a confirmed deletion is undone.
