# 4166: A standby hid that the releases do not match

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a switch of format, with two managers, a command of the old release tried for 121 s, and then said that no manager leads. And a server of 0.2 that called a standby first never reached the leader, so it was replaced as dead.

**The cause.** A standby has not read the state, so it knows of no switch, and says only that a leader is coming. The client kept that in place of the leader's mismatch, and went on searching. A standby also answers before it has read the request, so it greets a caller of 0.2, which cannot decode that and tries no other address.

**The fix.** A round of the managers that has met a mismatch and no leader ends with that mismatch.

**What stays.** The fault is in the caller, so a command of 0.3.0 still searches for two minutes after a switch, if there is a standby. A standby would have to follow the state to tell it. The server of 0.2 is still replaced beside a standby, which loses no data. To tell it apart, a standby would have to read requests of up to 3 MiB from keys that it cannot check.

**The test.** `a_standby_does_not_hide_that_the_leader_is_of_a_later_release`.
