# 2219: A dead twin keeps its claim

**Found by** a reading of the changed checks, by a model, which then showed it on real processes.

**How it shows.** A gateway no longer serves a volume that is attached to it, until it is restarted. That takes a second process with its key that took the volume, and was then killed.

**Cause.** The later process's claim stays. The first takes the attachment back only when the record shows that the other has released the volume, and a paused twin cannot be told from a dead one.

**Open.** No fix has been tried.

**Test.** `lab/reproducers/twin_that_died.py`, expected to fail. With `stopped` it passes.
