# 4260: A liar's block was an error in a snapshot, and zeros in its clone

**Found by** an independent test of lying nodes, by a model, on real processes. A lying holder committed a root whose top page lay beyond the commit's mark. The snapshot gave EIO. Its clone, and the volume after a rollback to it, gave zeros.

**Cause.** A root is read like a page that has its commit's mark. A clone and a rollback kept the root's bytes under a higher mark, where the pointer was valid.
A root's pointer of the kind "in this page's segment" had the same fault: it names a segment by the commit's mark, so it could be data in the snapshot and an error in the clone.

**Fix.** The ledger gives both the root as it reads under the pin's mark, encoded anew (`carried_root`). That has only explicit pointers up to the pin's mark, so it means the same under any later one. A public image's copy is a clone, and a flattening starts from one.
No other record raises a commit's mark, since every commit takes its root from the index, which encodes it anew.

**Not chosen.** Having readers judge the root by the pin's mark needs that mark in the record, which is a format: the pin may be deleted, and a clone may be cloned before its first commit.

**Cost.** None to speak of. A clone or a rollback that a manager of 0.3.0 has made keeps what it reads as.

**Tests.** The three stories `a_root_that_points_ahead_is_an_error_…`, and the mutant `carries_roots_bytes`.
