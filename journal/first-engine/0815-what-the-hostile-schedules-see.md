# 0815. What the manager's hostile schedules see

[Mode 227](0700-a-lost-deletion-destroyed-later-writes.md) of `hostile_schedules` missed several of the manager's fixes. It judged only by what was undone in the end, which takes a long run of bad luck.

**New checks, in every mode that they apply to.** What is called confirmed is on the disks of 2f+1 correct members, and no move takes that away. A deletion that was called not in force never is. No discarded volume is live, no deleted one is attached,
and no record of an earlier term ends an attachment.

**A new mode, 483.** A manager is lost at any stage of a change. Its database comes back, and so does the manager itself. The liar hands lost records round, and servers lose power before they have synced.
There a volume counts as in use only once its record is confirmed, since [an announced deletion](0742-an-unrefuted-deletion.md) has an unknown outcome until then. The other modes play the same steps as before.

Each rule was taken out in turn, before the replaced manager was added to the mode:

| without | seeds of mode 483 that fail |
|---|---|
| the wait before "not in force" | 18 of 40 |
| the announcement | 2 of 40 |
| giving up announced deletions in a recovery | 2 of 40 |
| signing a deletion or its announcement anew after a recovery | 2 of 400 |
| N601's record for a new attachment | 2 of 400 |
| sending a relearned revocation again | 11 of 400 |
| N702's holding back of a relearned fence | 3 of 400 |
| N813's fix (with the replaced manager) | 5 of 300 |

None of 300 or 400 seeds fails without the rules of N542, N543, N741 or N811, without N702's wait for a later report, or if an announcement waits for no promises. Those rest on their own tests.

**Found.** In seed 154, the status of a recovering manager counted the stuck close of a volume whose deletion it had found, and so named more affected volumes than there were. It now leaves that out.
