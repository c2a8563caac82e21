# 0910. N910: a deletion that servers had only withheld counted as held

**How it showed.** On real processes at 4+2, with no liar. One server hears of `volume delete --force`, and dies with the manager. The manager returns on an old copy or a back-up, the command fails with "not in force", and the holder goes on writing.
The witness returns, the admin runs a plain `resume`, and the volume is gone (P55, P56).

**Cause.** The witness offers the deletion to its peers. They rightly withhold it, since it is of an earlier term, and show it to the manager. [N700](0700-a-lost-deletion-destroyed-later-writes.md)'s refutation counted each server that showed a deletion as one that held it.
The servers of the manager's own tests withheld nothing, so those missed it.

**Fix.** That of [N742](0742-an-unrefuted-deletion.md). No recovery counts who has a deletion any more. The one server now has only an announcement, which a recovery withdraws.

**Test.** `lab/promises/strict.py --only lost_deletions` breaks P55 and P56 at `a51b7dc`, and breaks nothing with the fix.

**Cost.** That of N742.
