# 2348: An upgrade under `nohup` fails at logout

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**How it showed.** At a logout, `nohup stonework upgrade` deleted the volume in progress, and reported it as failed. `import`, `export` and `dev up` ended too.

**Cause.** They handled SIGHUP even where it was inherited as ignored, and so does the command of 0.1 that `upgrade` runs.

**Fix.** One function sets all handlers, and leaves an ignored SIGHUP ignored. `upgrade` blocks SIGHUP and SIGINT in the commands that it runs, which get SIGTERM if it dies.

**Tests.** `a_copy_under_nohup_outlasts_a_logout`, and the finder's `an_upgrade_under_nohup_fails_at_logout.py`.
