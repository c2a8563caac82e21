# A close went on without two members, and a liar hid a write

**Found by** an independent test of suspected losses, by a model.

**How it showed.** One server lied, one had been mistaken for emptied, and one was down for 15 seconds. An acknowledged write was gone for good, and the health was `ok`.

**Cause.** [1686](1686-stalls-that-the-long-checks-found.md) had the manager lower the quorum by itself, since a member that has forgotten is one of the f. But the manager knows only that it *may* have forgotten. If it has not, the liar is among the four that remain.

**Fix.** That rule is deleted. The other option was to pass over only those entries that could not have had a quorum. But with two members unheard and one liar, that leaves waiting whenever two members hold an entry, and takes a second decision rule.

**Test.** `standings::a_close_beside_an_emptied_member_waits_for_a_dead_one_until_that_is_back_or_given_up`. It replaces the test of the deleted rule.

**Cost.** Availability. With 4+2, one emptied server and one that is down now stop a takeover, a gateway's restart and a shared volume. They wait until the server or the disk is back, or an admin runs `server remove --force` or `volume salvage --force`. Before, they went on after 15 seconds.
