# 2061: A stuck or lying joiner was never replaced

**Found by** two independent tests, by models: one of the disks, and one of the guards against faulty peers.

**How it showed.** A drain onto a server with a frozen file system "succeeded". The frozen server got one group after another, beside a healthy spare. And a joiner that claimed to lack 2^40 parts, and one fewer each second, kept a drain of 1 MiB from ending.

**Cause.** The planner had no way to replace a joiner, and its only clock was restarted by a number that the joiner chose.

**Fix.** The joiner has a deadline that the catalogs' size bounds, and then loses its seat ([2062](2062-which-side-of-a-failed-move-goes.md)). It is tried again only after all other servers.

**Tests.** `a_joiner_that_is_stuck_or_lies_is_the_one_that_goes` and the rest of `crates/manager/tests/decisions/joiners.rs`, which fail on the old planner.
In the first finder's script the frozen server had finished one move in time, so that script also needs [2064](2064-a-server-with-a-hung-disk-counted-as-up.md).

**Cost.** A drain whose only possible target is faulty no longer ends. It keeps the leaver's copy, and asks for another server. So `a_drain_ends_beside_a_member_or_a_joiner_that_is_never_whole` and the second finder's script now add a correct server,
and demand that the shard does not end up on the liar.
