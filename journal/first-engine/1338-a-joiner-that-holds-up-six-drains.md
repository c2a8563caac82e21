# 1338. N1338: a new server that never says twice that it is in sync holds up drains for hours

**This is open.** No data is at risk, since the drained servers stay until their moves end.

**How it showed.** In [attempts on the pause before a fourth source](1342-attempts-on-the-pause-and-on-the-count-of-servers.md). All six members of a small volume are drained at once. One of seven new servers says that it is in sync,
and takes that back whenever the manager asks again. The drains ended after 8,059 s. `all_members_are_drained_within_an_hour_beside_a_joiner_that_never_says_it_twice` is expected to fail.

**Cause.** The manager replaces such a member as stalled, but the limit for a stall doubles with each source of the group, and these drains make six. It is not [H27](0167-feigned-progress.md), in which a liar feigns progress on a large shard.

**No cure was tried.** The limit could double only for each source that was replaced as stalled. By reading, `server remove --force` ends the wait.
