# 2642: A write that was not yet overdue paused the other sharers

**Found by** an independent test that checked recorded requests against every promise, by a model.

**How it showed.** As in [2444](2444-a-waiting-write-paused-the-other-sharers.md), but over TCP or with a long `wait_for_room_seconds`: another sharer's reads were paused for 95% of the time (P35).

**Cause.** Only attempts after `wait_for_room_seconds` rested between closes. Over TCP the gateway hangs up before that, and the copy starts anew.

**Fix.** Every repeated attempt of a sharer follows that rule.

**Cost.** Room that only a close can find goes unused for up to five closes' time, from the first refusal on.

**Test.** `lab/reproducers/finds/size/a_tcp_sharers_waiting_write_keeps_the_other_sharers_paused.py`, also with `long`.
