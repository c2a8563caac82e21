# 1045. N1045: a host that kept opening a volume held up every command against its other hosts

**How it showed.** By reading, and then in a test of the manager. A lying holder or standby opens its volume again and again. The fence of another host's `volume detach` then never showed as confirmed, so the command would fail after its wait,
though the servers had the fence. `revoke` and `node remove` wait for the same answer.

**Cause.** Each opening has a record signed, and `fence_holds` asked whether the newest record was confirmed. That takes two rounds of reports and a sync, and an opening takes less.

**Fix.** Of several openings in a row, only the first one's record must be confirmed. The later ones fence nothing but earlier processes of the holder. An opening that moves the fence for the first time in a term begins a new row, since it also
fences the grants that an old copy lacks.

**Tests.** `a_host_that_keeps_opening_does_not_hold_up_the_fence_against_another` fails without the fix and passes with it. `a_fence_does_not_hold_before_the_opening_that_has_made_it_leap` has the exception.

**Cost.** After a holder's second opening in a row, `fence_holds` says nothing of its earlier processes. No command waits for that.
