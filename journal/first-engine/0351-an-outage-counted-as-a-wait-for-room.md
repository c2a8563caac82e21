# 0351. N351: a correct holder asked to be fenced as soon as an outage ended

**How it showed.** On full disks, with two of six servers away, one member calls a write crowded, and takes it a few seconds later. After a minute the
two return, and are crowded for a moment by the other guests' writes. The holder asked for the steward at once, which costs it its generation.

**The cause.** The 30 s that a write waits for room began at the first refusal. An outage stopped that clock only while some member's last word was `Crowded`.

**The fix.** The clock starts anew whenever the write lacks a quorum. [0311](0311-an-outage-is-no-hoarding.md) needed the same rule for quotas.

**The test.** `an_outage_does_not_count_as_a_wait_for_room` failed without the fix.

**The cost.** A holder that is over its quota during an outage asks for the steward up to 30 s later.
