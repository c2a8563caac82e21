# 1323. N1323: a dead holder's garbage at f members or fewer is never collected

**Open.** It breaks P52, and loses no data. MANAGER.md admitted it, but it had no test.

**How it showed.** A holder dies, and one member of each 4+2 group reports garbage of its volume. An hour later the steward had made no close. It made one after the admin had detached the holder, but not at once:
the manager had kept asking the dead holder to collect, and so that reporter's pause had grown. That pause is at most an hour.

**Cause.** Only a rewrite removes an abandoned version, and the steward must fence the holder to make one. It does so only on the word of f+1 members, or one liar could have every quiet holder fenced.

**Test.** `a_dead_holders_garbage_at_one_member_is_collected` is expected to fail. The garbage is within its volume's quota at those members.

**Not built.** The manager hears the same from a liar beside a holder that is only cut off from it. To fence that holder would stop its guest, which is why `a_silent_holder_is_fenced_only_for_confirmed_garbage_that_it_could_have_collected` forbids it.
A cure needs a proof that the holder has made the write, such as its signature on each Prepare.
