# 4057: Two `volume limit` side by side lost one limit

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** One command set `--read-iops` and the other `--write-iops`. Both succeeded, and one limit was not in force.

**Cause.** The command read the old limits before it took its stamp. `tenant set` did the same.

**Fix.** Both take the stamp first, so the later change is refused as overtaken.

**Cost.** That command must be run again.

**Tests.** `a_change_that_rests_on_an_old_look_undoes_no_other`.
