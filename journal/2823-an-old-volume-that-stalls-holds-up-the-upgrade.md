# 2823: An old volume that stalls holds up the upgrade

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it shows.** Too many servers of the old cluster are down for one volume. `upgrade` waits for it, and copies none of those after it (P95). Nothing is lost, and naming the other volumes copies them.

**Cause.** The old release's export waits for its servers without a limit, and `upgrade` waits for the export.

**Open.** No fix has been tried. A limit on the whole export would fail large volumes, so a cure must follow its progress.

**Test.** `lab/reproducers/finds/upgrade/an_old_volume_that_stalls_holds_up_the_upgrade.py`, which is expected to fail.
