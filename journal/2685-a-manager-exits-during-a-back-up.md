# 2685: A manager exits if it starts during a back-up

**Found by** an independent test of the operator's tools, by a model, once on real processes.

**How it showed.** `manager backup` was reading a stopped manager's database. The manager started, and exited with "in use by another manager".

**Cause.** redb's lock does not say who has it, or for how long.

**Fix.** Every opening already took a lock on the directory, and waited for it. A back-up now keeps that lock until it has read the rows.

**Cost.** A back-up that is paused just then holds up the manager's start.

**Test.** `a_manager_waits_for_a_back_up_and_not_for_another_manager`.
