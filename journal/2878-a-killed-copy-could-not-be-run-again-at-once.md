# 2878: A killed copy could not be run again at once

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** After SIGKILL, a second `export` or `import --overwrite` was refused for up to 30 s, though GUESTS says that it can be run at once.

**Cause.** The dead command's attachment counted like a guest's.

**Fix.** `export`, `import` and `import-diff` wait while their volume is attached to a copy that is out of touch, until the manager has detached it. To detach it themselves would be quicker, but would end a live copy that is only looking for a restarted manager.

**Cost.** The second command takes about 15 s longer. If the first one's host has died, it is refused for the seconds until the manager misses that.

**Test.** `a_killed_export_cannot_be_run_again_at_once.py`.
