# 2331: `export --live` gives a running guest ENOSPC for overwrites

**Found by** an independent test that checked recorded requests against every promise, by a model.

**How it showed.** An admin backed a running guest up on full disks, and its overwrites got ENOSPC (P35).

**Cause.** `--live` takes a temporary snapshot, so each overwrite needs new space.

**Fix.** When the manager has no room at all for a volume's need, it deletes that volume's temporary snapshots. The export fails, and says why.
To set the room aside first would have refused every export on full disks, even of a guest that writes nothing.

**Cost.** On full disks, a guest that writes cannot be exported live. An admin who prefers to stall it takes a named snapshot.

**Test.** `lab/reproducers/finds/history/a_live_export_gives_overwrites_enospc.py`. It demanded that the export succeed too, for which there is no room, and now demands the export's error.
