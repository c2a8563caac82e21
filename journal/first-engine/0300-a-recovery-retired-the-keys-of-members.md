# 0300. N300: a recovery retired the keys of correct members

**How it showed.** A manager starts on an old copy while the servers are away, and the admin adds a server that the copy lacks. When the servers are back, the manager tells that one that it has been removed,
upon which a server destroys its key. If a second `new-cluster` mark has let the admin add all the servers in another order, the manager refuses all their keys for good, and never recovers.

**Cause.** A recovery drops an entry whose id or key the relearned records give to another. It did so with the method that [now retires the key](0125-past-members.md) of a removed server.

**Fix.** A recovery only forgets the entry.

**Tests.** `a_server_that_was_added_again_to_an_old_copy_keeps_its_key_and_its_shards` and `servers_that_a_second_new_cluster_has_numbered_otherwise_keep_their_keys`. Both failed without the fix.

**Cost.** None.
