# 2304: A name means an older volume

**Found by** an independent test of suspected losses, by a model.

**How it shows.** Two managers go on from one snapshot, and each gives the name `v` to a new volume. The first is then started again, and hears no server that knows of the second. `attach v` gives the older volume. Each volume keeps its own data.

**Cause.** A snapshot passes for a restart.

**Open.** The finder's script now holds, since [admins wait for most groups](2422-a-snapshot-obeys-a-revoked-admin.md) after every start. The bug still shows once the manager's key has vouched for the admin, or if the second manager has used only servers of its own.

**The attempt that failed** refused every older name while some group had been wholly unheard since the start. That cured the first test below and not the second, in which the manager hears every server that it knows. It would also have stopped all attaches beside one dead group.

A cure must leave a trace. Most servers would store a signed counter before any name is given or any server counts, and each start would wait for most servers of each earlier membership. That takes two stored formats, and was not built.

**Tests.** `a_name_that_was_given_again_on_servers_that_are_away_is_refused` and `a_name_that_was_given_again_on_unknown_servers_is_refused`, both expected to fail.
