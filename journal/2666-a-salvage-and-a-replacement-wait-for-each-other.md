# 2666: A salvage and a replacement wait for each other

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** Two servers were dead, a third had an old disk, and the manager had restarted. The salvage waited for the replacement of the dead, and that never began.

**Cause.** Since [2423](2423-blank-leavers-fork-a-group.md), a group with fewer than m whole members waited for its log's answer, which needs the salvage.

**Fix.** That of [2665](2665-blank-leavers-fork-a-group-that-was-empty-in-the-back-up.md): 2f+1 members with their disks are enough, if m are up.

**Cost.** None.

Only three servers have the last commit, and the volume's id decides whether they can decode its index. So the script has three volumes, and one must give its older data back. The other two stay closed though their salvage was accepted, as on 16dfd0b0.

**Tests.** `a_group_is_repaired_though_its_log_cannot_answer`, and `a_salvage_and_a_replacement_wait_for_each_other.py`.
