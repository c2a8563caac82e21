# 2304: A name means an older volume

**Found by** an independent test of suspected losses, by a model.

**How it shows.** Two managers go on from one snapshot, and each gives the name `v` to a new volume. The first is then started again, and hears no server that knows of the second. `attach v` gives the older volume. Each volume keeps its own data.

**Cause.** A snapshot passes for a restart.

**Open.** The finder's script now holds, since [admins wait for most groups](2422-a-snapshot-obeys-a-revoked-admin.md) after every start. The bug still shows once the manager's key has vouched for the admin, if no server that is up has heard the second manager.

**The attempt that failed** refused every older name while some group had been wholly unheard since the start. That cured the first test below and not the second, in which the manager hears every server that it knows. It would also have stopped all attaches beside one dead group.

Each start now [leaves a trace](2405-one-server-refuses-a-restored-manager.md) on every server that it hears, which has cured the second test. For the first, each start would have to wait for most servers of each earlier membership, and a cluster that has lost those could never give out a name.

**No fix is left.** The second manager may have run only with servers that it added itself, once the manager's key had vouched for its admin. The first then hears every server that it knows, and none has heard of the second.
Its state and all its messages are those of an ordinary restart, so no rule can refuse the one and serve the other. Only `manager restore`, or a copy that the manager notices, makes names wait for their ids.

**What a user can do.** Only the caller knows which volume it means, so [commands take its id](3065-commands-take-an-id-beside-the-name.md).

**Tests.** `a_name_that_was_given_again_on_servers_that_are_away_is_refused` and `a_name_that_was_given_again_unknown_to_all_its_servers_is_refused` are expected to fail. `a_name_that_was_given_again_on_unknown_servers_is_refused` passes.
