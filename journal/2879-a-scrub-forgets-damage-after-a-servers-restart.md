# 2879: A scrub forgets damage after a server's restart

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it shows.** A read meets a rotten page, which the server repairs. After a clean restart of that server, `scrub` says that it has found no damage (P69). No data is lost, and the server's log still has the warning.

**Cause.** The server keeps its count only in memory, and the manager stores it only when a commanded scrub ends.

**Open.** No fix has been tried. The count needs a durable home. A file on the server would be on the very disk that is failing, and a crash just after a scrub would have its damage reported twice. The manager could store each rise of the count in a heartbeat, if it limits how often a liar can make it write.

**Test.** `scrub_forgets_damage_after_a_servers_restart.py`, which is expected to fail.
