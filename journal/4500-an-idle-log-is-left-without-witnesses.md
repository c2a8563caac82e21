# 4500: An idle log is left without witnesses

**This bug is open.** No fix was tried.

**Found by** an independent test of the servers, the store and the logs, by a model. Three servers in turn ran on a blank disk and rebuilt, with `--wait-ok` after each, and then all nodes restarted with the former disks back. A detached volume did not open, though every server had all its data. `volume salvage --force` cured it, with no loss. A strict reading calls these three old disks at once, which is beyond the bound.

**The cause** (only read, and not proved). The idle log is made anew on each blank disk, much as in [2624](2624-new-logs-were-made-on-blank-disks.md). So the former disks are no witnesses of it, and a manager's start needs 3f+1.

**The proposed fix.** There is none yet.

**The test.** `an_idle_log_is_left_without_witnesses.py`, in `lab/reproducers/finds/open/`.
