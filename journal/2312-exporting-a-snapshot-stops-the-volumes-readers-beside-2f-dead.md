# 2312: An export of a snapshot stops the volume's own readers beside 2f dead servers

**Found by** an independent test of snapshots and clones, by a model.

**How it showed.** Two servers were down, and the 65th attachment of a volume or of its snapshots ended. The volume's reader then hung.

**Cause.** The list of ended attachments was full, so the epoch of grants turned. That fences a shared log, which nobody could close.

**Fix.** That of [2311](2311-deleting-a-snapshot-makes-a-volume-unreadable-beside-2f-dead.md) opens the log again.

**Test.** `exporting_a_snapshot_stops_the_volumes_readers_beside_2f_dead.py`.
