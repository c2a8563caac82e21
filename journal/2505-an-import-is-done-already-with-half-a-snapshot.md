# 2505: An import is done already with half a snapshot

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** Another job took a snapshot of the closing name during `import-diff`. The command exited with 3, which scripts take for success, and the snapshot lacked a part of the difference (P124, P192).

**Cause.** The manager's "done already" for the snapshot became that of the whole command.

**Fix.** That refusal is a plain failure, which says that the snapshot may be incomplete.

**Cost.** None.

**Test.** `lab/reproducers/finds/snapshots/import_diff_says_done_already_with_half_a_snapshot.py`.
