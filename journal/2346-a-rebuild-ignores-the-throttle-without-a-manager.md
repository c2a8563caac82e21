# 2346: A server that starts while no manager runs rebuilds with no throttle

**Found by** an independent test of the disks, by a model.

**How it showed.** With a throttle of 1M, a server that restarted while no manager ran rebuilt at least 12 MiB a second (P70).

**Cause.** Only the manager's orders set the limit.

**Fix.** The server keeps the last limit in the file `throttle`, beside `enrolment`, and uses that once its first call has failed. Earlier releases ignore the file.

**Cost.** While no manager runs, a restart no longer lifts a limit. Deleting the file before the start does.

**Tests.** `a_server_that_restarts_keeps_to_the_throttle_while_the_manager_is_slow`, and the finder's `a_rebuild_ignores_the_throttle_without_a_manager.py`.
The former used to end early, with no assertion, if the server had logged a failed call, and so passed without the fix. That way out is gone.
