# 2340: A removed server's key is good again after a restore

**Found by** an independent test of the guards against liars, by a model.

**How it showed.** A server was shut out with `server remove --force`, and kept its key. After a restore it was admitted again.

**Cause.** A removal retired the key only in the manager's database.

**Fix.** A removal signs a revocation, which every server keeps. The command does not wait for them, since a salvage removes servers while their groups have no quorum.

**Tests.** `a_removed_server_is_not_let_in_again` and `a_removed_server_is_let_in_again_after_a_restore.py`.
