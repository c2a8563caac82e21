# 2208: New servers get no shard beside a liar

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it showed.** A full cluster stayed full after empty servers were added. That took one lying server that never said that it was whole, and claimed a large disk.

**Cause.** The planner evened out only groups whose members were all whole.

**Fix.** A move off an overfull server allows for f members that are up and not whole, as a drain does. A move for balance alone still waits, since it could take the spare that a sick member needs.

**Test.** `new_servers_get_shards_beside_a_member_that_is_never_whole`.
