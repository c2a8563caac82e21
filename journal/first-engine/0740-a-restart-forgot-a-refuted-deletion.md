# 0740. N740: a restart forgot who held a refuted deletion, and a discarded volume came back

The fix below has since been replaced by [that of N742](0742-an-unrefuted-deletion.md). Its test remains.

**How it showed.** In a test of the manager, with one liar and a replaced manager that still runs. Two correct members hold a deletion, and a recovery [refutes](0700-a-lost-deletion-destroyed-later-writes.md) it.
The manager restarts before m of the others have promised. It then counted the two among those that lack the deletion, and signed the volume anew. The replaced manager reached the last two members, and had them discard their data. The volume stayed live.

**Cause.** Who has shown a deletion is not stored, since servers show it again. But one that has heard the end of the recovery shows only its newest record.

**Fix.** While a volume's record is held back, a member of its groups shows all its records on each new link.

**Test.** `a_restart_does_not_forget_who_holds_a_refuted_deletion` fails without the fix and passes with it.

**Cost.** Such a restart begins another recovery, which needs another `resume`.
