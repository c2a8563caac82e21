# 2310: A detached volume cannot be attached or read if 2f servers die while the steward works on it

**Found by** an independent test that checked recorded requests against every promise, by a model.

**How it showed.** A clone that no host had was being flattened, and two of six servers were killed. `attach` then failed after its wait.

**Cause.** The steward opens an idle volume to work on it, and cannot leave it without votes. The next opening fenced that log, whose close needs q members.

**Fix.** The steward writes no entry and answers no guest. So an opening or a fence treats a log that only it has had as an idle one. A reader gets such a volume too, if too few servers are up for a close.

**Cost.** The steward's work since its last commit is done again.

**Tests.** `empty_logs::`, and `a_detached_clone_is_unreadable_once_two_servers_die_amid_its_flattening.py`.
