# 2213: A liar keeps data moving

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it shows.** Shards move to and fro without end. That takes one lying server that claims a small and a large disk in turn.

**Cause.** Only a move off an overfull server keeps that server from getting shards for an hour. A smaller claim also lowers its weight, and those moves count as plain rebalancing.

**Open.** An untried fix is to begin the hour at any move that follows a smaller claim.

**Test.** `a_server_that_has_lost_shards_by_claiming_less_gets_none_back_within_the_hour`, expected to fail. It passes if the claim stays small.
