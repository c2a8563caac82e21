# 2631: `import-diff` failed beside two paused servers

**Found by** an independent test of the fix of [2623](2623-a-writer-that-came-and-went-left-a-volume-unreadable.md), by a model, on real processes. That fix caused it.

**How it showed.** The command failed where it should have waited.

**Cause.** A writer that only reads for want of quorums refused to compute a difference, as a sharer does.

**Fix.** That request waits for the opening.

**Test.** `lab/reproducers/finds/suspects/import_diff_fails_beside_two_paused_servers.py`.
