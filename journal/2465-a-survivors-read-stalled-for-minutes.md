# 2465: A survivor's read stalled for minutes

**Found by** an independent test of the fix of [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md), by a model, on real processes. That fix caused it.

**How it showed.** Among sixteen sharers, with one server down, a read of an entry in doubt took 27 s, and 180 s with no manager.

**Cause.** The reader doubled its patience each time that it met a new writer, and then waited that long for the sixth member.

**Fix.** A reader waits at most 250 ms beyond a quorum.

**Test.** `a_survivors_read_stalls_for_minutes_among_many_sharers.py`.
