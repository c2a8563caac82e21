# 2349: After Ctrl-C during `dev up --detach`, `dev down` misses a node and `dev up` always fails

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**How it showed.** After Ctrl-C while the nodes started, one outlived `dev down`, and its port failed every `dev up` (P114).

**Cause.** A node was started in a session of its own, and its pid file was written only afterwards.

**Fix.** The child writes the file before `exec`. Until then it shares the cluster's lock, so `dev down` cannot come in between.

**Tests.** `a_process_is_recorded_before_its_program_starts`, and the finder's `dev_up_never_works_again_after_ctrl_c.py`.
