# 0954. N954: "not in force" rested on promises that a disk could lose

**How it showed.** By reading, and then in a test of the manager. A manager is lost with a deletion that no server has heard of. The next hears four servers, and says "not in force". Two of those lose their disks in turn, and catch up from their peers.
A manager then starts on the lost database, and hears these two and the two that were away. It saw no other term, and deleted the volume.

**Cause.** The second manager had signed nothing, so the only trace of it was the proof of its term. Peers do not relay that.

**Fix.** It says "not in force" only when a live record *of its own term* is [confirmed](0953-confirmations-from-different-times.md), and signs one when it is asked. That waits for m promises, like any record of the volume.
A member that catches up relearns the record, so any m include one that shows it, and the lost database then begins a recovery, which gives the deletion up.

**Test.** `a_deletion_stays_out_of_force_though_servers_lose_their_promises_in_turn` fails without the fix and passes with it.

**Cost.** One record, and one second, before that answer.

**Not looked into.** What else a promise that is lost with a disk could let a lost manager's records do.
