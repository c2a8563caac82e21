# 0152. H12: dead sources blocked every close

**How it showed.** As seed 961102876, and on real processes as `two_sources` and `two_sources_rebuilding` of `lab/promises/strict.py`. With
two dead sources in a group, a gateway that restarted could not open its volumes, even with all six members up.

**Cause.** With more than f sources, a close had to hear all members and sources but f. Sources leave the record only when every member is
in sync, which takes as long as the last rebuild, or for ever while a member is down.

**Fix,** in two parts.

1. A list says whether its sender has made its handover. A version that such a member has committed cannot hide, so the closer may also
   end when it has heard m+f of them, if the other members, the sources and f liars are together fewer than m.
2. That is not enough with a dead member and two dead sources at 4+2. Those three and a liar may hold a dead write, and no closer can know.
   The members must therefore refuse to bring it back, and that promise must outlast their restarts and their disks. So it is in the group's
   signed record: when m+f members are in sync and a source is down, the manager marks the sources as dormant. A member uses no piece of a
   dormant source for a Vouch of an older generation's version, and the closer leaves them out of its sum. They are not dropped: they keep
   their pieces, and every rebuild of a committed version uses them.

**Not taken.** Dropping a dead source loses pieces that may be needed after further faults. Counting a source that answers as a witness,
beside one that does not, would end one more case without the manager. But a source does not list what it has committed, so one lost disk
would then let a write escape.

**Tests.** The first two stories of `dead_sources` failed before the fix. The first now also plays the manager's new step, and the third is
`two_sources` as a story. The manager's rule has `dead_sources_are_kept_but_become_dormant_once_m_plus_f_members_are_in_sync`.

**Changed check.** The simulator's `check_closed_block` no longer counts a dormant source as a holder from which a closed version could come
back. That members refuse such pieces is shown by `dormant_sources_do_not_bring_back_a_write_that_a_close_has_missed` and its mutant, and the
history is judged as before.

**Cost.** A group's record has a list of dormant sources, and `Pending` a flag: the formats of both protocols and of the manager's database
change. A version that only a lagging member has committed, and that needs a dormant source, is never finished after a close. It was never
acknowledged, but that member is not in sync until the block is written.

**What is left.** If three servers of a 4+2 group are missing, as members or as sources that are not dormant, a close still waits until m+f
members are in sync. With a member down, that means the end of the joiner's rebuild.
`a_volume_is_opened_beside_a_dead_member_while_two_dead_servers_are_being_replaced` is expected to fail.

No server is faulty in that schedule, and m+f members are up, so it is within the bound.

**Why no lists can end that wait.** Five members answer, with nothing pending. In one run there is no dead write. In another, the three silent servers are only cut off, and hold a dead write together with one of the
five, which lies. The closer sees the same. If it ends, that write can be finished later, unless the sources are dormant.

That does not show that the holder must wait. Five members can take writes, so it could treat every block as listed: write whole blocks at once, and rewrite any other before its first use. That takes room for each unwritten
block that is read, and readers would still wait for the close. It was not tried.

**Why the sources cannot become dormant sooner,** as when the members have made their handovers but still lack pieces. This was counted, and not played. Two sharers write at once. V, the higher version, is held by both
sources and two members, and committed only by the member that is down. A is then acknowledged on the tags of the sources, one member, a liar and that last member, which has a higher version. A has three pieces, so only V can be
read. The handovers pass all the same, since every member that is up has committed A. Only the joiners' failure to rebuild A shows the danger. With dormant sources V could never be finished after a close, and the block would be lost.
