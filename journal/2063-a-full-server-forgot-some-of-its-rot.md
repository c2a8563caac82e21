# 2063: A full server forgot some of its rot

**Found by** the check of the promises, in `full_and_forgetful` ([1970](1970-the-promises-on-four-builds.md)).

**How it showed.** After a scrub, a full server went on lacking 2 to 41 of about 230 sampled rows that it had held, in three runs of four.

**Cause.** A full server rebuilds only the parts that it has marked as damaged. The end of a rebuild cut a segment's marks down to the parts that the rebuilder knew to be lacking, and so lost those found during that rebuild.
The rebuilder also paused for up to 6.4 s after every four segments for which it had no room, and the damaged ones waited their turn. The earlier guess, that other parts had taken the freed slots first, was not needed.

**Fix.** A mark goes only when its part is written, when reconciliation finds that the part is not lacking, or with its share. A full server goes round its damaged segments alone.

**Tests.** `a_full_member_gets_back_a_part_that_rots_while_another_is_being_rebuilt` and `a_full_members_repair_does_not_wait_for_the_segments_that_it_has_no_room_for` both failed before. The story then passed four times of four.

**Cost.** None known. The marks are still only in memory, so a full server that restarts before the repair may fill the slots with other parts that it lacks.
