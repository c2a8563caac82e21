# 0541. N541: servers that were removed by force counted towards a deletion

**How it showed.** In the manager's own tests. Four servers of a 4+2 group are cut off. The admin deletes a volume, and removes three of them by force, so the other two discard the data. A manager on an old copy then hears only the four,
and takes the volume for a live one, though two members have lost its data.

**Cause.** A forced removal is only in the manager's database, and is lost with it.

**Fix.** Such a server still counts towards the m+f, but the data is discarded only if the deletion also has [the quorum of a confirmation](0540-acknowledged-before-it-was-safe.md), which counts no absent server and no joiner.

**Test.** `servers_that_were_removed_by_force_cannot_bring_back_a_volume_without_its_data`, which fails without the fix.

**Cost.** If one of a volume's groups has fewer than 3f+1 members left for good, the volume's space never comes back, in its other groups either. Such a group has fewer than m members, and so has lost its data.
A server that is started on an empty disk with a lost member's key counts again.
