# 2867: The hint for a full etcd named a command that fails

**Found by** an independent test of the clients, of outside software or of the upgrade, by a model.

**How it showed.** The hint for a full etcd named a command that fails.

**Cause.** `etcdctl compaction` needs a revision.

**Fix.** The hint asks etcd for it.

**Test.** None in CI. It was run once, on etcd 3.4.
