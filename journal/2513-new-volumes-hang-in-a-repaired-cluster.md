# 2513: New volumes hang in a repaired cluster

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** Three members of a 4+2 group were lost, which is beyond the bound. They were replaced, and all volumes deleted. Their removals never ended, and a new volume's writes hung (P7, P27).

**Cause.** The planner touches only groups that m members vouch for, even if they have no volume, and `lightest_group` falls back on the dead ones.

**Fix.** In a group without volumes, a member that is down and given up counts as vouching, so the planner replaces it. A group with fewer than m members left is not in the pool: it gets no new volume, and does not use up its servers' share of groups.

**Cost.** None.

**Tests.** `new_volumes_work_after_three_lost_servers_were_replaced`, and `lab/reproducers/finds/operator/new_volumes_hang_for_good_after_three_lost_servers_were_replaced.py`.
