# 2231: No new volume until most servers report

**Found by** a reading of the documents' limits, by a model.

**How it shows.** After any start of the manager, `volume create` is refused for as long as most servers have not reported, even if the others could hold the volume.

**Cause.** A manager cannot tell a restart from a start on an old copy, which could give out a name that is taken.

**Open.** Since [2300](2300-an-old-copy-of-the-manager-gives-a-groups-id-away.md), no id depends on the refusal. It stays, since without it a single rollback would give one name to two volumes ([2304](2304-a-name-means-an-older-volume-after-two-rollbacks.md)).

**Test.** None is expected to fail. `lab/reproducers/control_plane.py old-copy-reuses-id` demands the refusal, which protects data.
