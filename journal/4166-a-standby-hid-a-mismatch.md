# 4166: A standby hid that the releases do not match

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a switch of format, with two managers, a command of the old release tried for 121 s, and then said that no manager leads. And a server of 0.2 that called a standby first never reached the leader, so it was replaced as dead.

**The cause.** A standby has not read the state, so it knows of no switch, and says only that a leader is coming. The client kept that in place of the leader's mismatch, and went on searching. A standby also answers before it has read the request, so it greets a caller of 0.2, which cannot decode that and tries no other address.

**The fix.** A round of the managers that has met a mismatch and no leader ends with that mismatch. That does not help a command of 0.3.0, so a standby now also reads the row of the format, and after a switch names only the new format in its greeting.
It signs no switch, since one row has no checksum, and a server would keep a false switch for good.

**The cost.** Until the switch, a standby makes two reads of etcd in each 200 ms, and not one.

**What stays.** The server of 0.2 can still be replaced beside a standby, which loses no data. To tell it apart, a standby would have to read requests of up to 3 MiB from keys that it cannot check, in the midst of every failover of a fleet.

**The tests.** `a_standby_does_not_hide_that_the_leader_is_of_a_later_release`, and `neighbouring_releases.py` with `standbys`. `a_standby_lets_a_caller_of_release_0_2_go_on` is expected to fail.
