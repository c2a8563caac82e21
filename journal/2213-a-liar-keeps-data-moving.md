# 2213: A liar keeps data moving

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it showed.** Shards moved to and fro without end. That took one lying server that claimed a small and a large disk in turn.

**Cause.** Only a move off an overfull server kept that server from getting shards for an hour. A smaller claim also lowers its weight, and those moves counted as plain rebalancing.

**Fix.** The hour also begins when a shard is moved for balance off a server that claims less than it once did.

**Test.** `a_server_that_has_lost_shards_by_claiming_less_gets_none_back_within_the_hour`.
