# 2444: A waiting write paused the other sharers

**Found by** an independent test of [the wait for room](2440-a-sharer-waits-for-room.md), by a model.

**How it showed.** With a slow manager, one waiting write kept another sharer's reads paused for 92% of the time (P35).

**Cause.** Each attempt had the log closed, and a close took longer than the interval between attempts.

**Fix.** After `wait_for_room_seconds`, an attempt only asks the manager for room, and has the log closed if it gets any. Otherwise it forces a close only after a rest of five times the last such attempt's length, up to a minute. Room that only a close can find goes unused for that long.

**Tests.** `lab/reproducers/finds/size/one_waiting_write_keeps_the_other_sharers_paused_for_good.py`.
