# 2208: New servers get no shard beside a liar

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it shows.** A full cluster stays full after empty servers are added. That takes one lying server that never says that it is whole, and claims a large disk.

**Cause.** The planner evens out only groups whose members are all whole. A drain allows for f that are not.

**Open.** An untried fix is to use the drain's rule there too.

**Test.** `new_servers_get_shards_beside_a_member_that_is_never_whole`, expected to fail. It passes if the server says when it is whole.
