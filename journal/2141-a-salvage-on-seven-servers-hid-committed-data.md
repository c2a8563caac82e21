# 2141: A salvage on seven servers hid committed data

**Found by** an independent test of the fixes of the salvage, by a model.

**How it showed.** A server that was in the groups, but no longer in the log, missed an overwrite. Two others lost their disks, and the admin salvaged the volume. Reads of those blocks then hung, also once that server was back.

**Cause.** By reading, `Survey::presumption` takes a server that is down, and is no lost member of the log, to have the segment.

**Fix.** That of [2140](2140-a-salvage-beside-blank-disks-dropped-a-write.md) refuses this salvage until the server is back. [2461](2461-a-salvage-presumed-a-segment.md) deletes the presumption.

**Test.** `a_salvage_on_seven_servers_hides_committed_data.py`, which failed 2 of 2 times before.
