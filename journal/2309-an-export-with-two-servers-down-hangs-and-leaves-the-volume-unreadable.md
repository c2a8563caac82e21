# 2309: With 2f servers down, `volume export` hangs after any reader, and then nobody can read the volume

**Found by** an independent test of the clients, by a model.

**How it showed.** A volume was detached, and two servers died. `export --live` worked, but a plain `export` after it hung, and so did every later one. Since `--live` reads a snapshot, the script no longer gets there. It failed in another way, now and then: the plain export worked, and the `--live` after it hung.

**Cause of the race.** An export holds the volume, and its last handle releases it. The copying thread sent its result before it dropped its handle. If the command's detach won that race, it fenced the log, whose close needs five servers.

**Fix.** The thread drops its handle first. That costs nothing. Side by side on a loaded machine, the script failed 5 times in 20 on a tree from before this series of fixes, and never in 20 with this one.

**Test.** `lab/reproducers/finds/clients/an_export_with_two_servers_down_hangs_and_leaves_the_volume_unreadable.py`.

An export that is killed is the subject of [2623](2623-a-writer-that-came-and-went-left-a-volume-unreadable.md).
