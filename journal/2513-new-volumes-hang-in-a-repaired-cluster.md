# 2513: New volumes hang in a repaired cluster

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** Three members of a 4+2 group were lost, which is beyond the bound. They were replaced, and all volumes deleted. Their removals never ended, and a new volume's writes hung (P7, P27).

**Cause.** The planner touches only groups that m members vouch for, even if they have no volume, and `lightest_group` falls back on the dead ones.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/operator/new_volumes_hang_for_good_after_three_lost_servers_were_replaced.py`, which is expected to fail.
