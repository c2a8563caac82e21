# 1041. N1041: an older volume of the same name took a running guest's disk

**How it showed.** On real processes. `v` is deleted while its servers are away, and a new `v` is attached to the same gateway. A restore brings the old one back, with its attachment, and the gateway first calls after `resume`.
It opened the old volume, and closed the new one. That guest's URI did not work again. No data was lost.

**Cause.** The fix of [N921](0921-a-reopening-that-got-another-attachment.md) retires every export with the name of the one that is being opened. The gateway still knew the new volume as `v`.

**Fix.** A gateway takes its volumes' names from each list that it gets. Since [N1080](1080-an-attachment-that-cannot-be-judged.md) it retires exports by their volumes' ids, which has replaced this fix.

**Test.** `lab/reproducers/name_used_again.py late` fails without the fix and passes with it.

**Cost.** None.
