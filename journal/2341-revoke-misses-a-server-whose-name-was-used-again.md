# 2341: After a restore, `revoke s0` succeeds and leaves s0 in every group

**Found by** an independent test of the manager and its restores, by a model.

**How it showed.** After the back-up, a dead s0 was removed, and its successor joined under the same name. After the restore, `revoke s0` succeeded and hit the dead one.

**Cause.** The back-up's server kept the name, and the live one became `recovered-server-8`.

**Fix.** The name goes to the one server that claims it with a good key, which [2340](2340-a-removed-server-is-let-in-again-after-a-restore.md) makes known. If two do, it means neither until an admin renames one.
A provisional name ends with the claimed one. So the claim outlasts a restart without a new field, and the order of the calls does not matter.

`manager rename` also moved a server out of the rack that it had shown. It now keeps that.

**Tests.** `a_successor_gets_its_name_back`, `a_name_that_two_servers_with_good_keys_bear_means_neither` and `revoke_misses_a_server_whose_name_was_used_again.py`.
