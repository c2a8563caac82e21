# 2301: A restore destroys a volume whose `delete` had failed, even from a fresh back-up

**Found by** an independent test of suspected losses, by a model.

**How it showed.** A `delete` reached one server and failed. After a restore the volume was listed, and took a write. A second restore destroyed it, even from a back-up that was made in between.

**Cause.** The proposal stayed on that server for as long as the volume got no further record. The only guard was the state's note of the last term that had checked every log. An older back-up lacks that note, and finding any new volume cleared it.

**Fix.** The servers now hold the verdict, and not the database.

- A recovery uses up each volume's next revision, with a record that changes nothing. The volume counts as relearned only then, so `resume` waits for it.
- A start on a snapshot may see no reason to recover. So a deletion or a rollback is proposed only after a fence of its own has been signed. A state that lacks the wish finds that fence, and recovers.

**Not chosen.** Using a revision up at every start would need neither the fence nor the note. But each failover would then make a record of every volume, just when the manager is busiest.

**Cost.** One more record for each volume in a recovery, and for each deletion or rollback. Two tests of `restores.rs` now expect a revision that is one higher.

**Tests.** `lost_managers.rs`, and the finder's script, also with `fresh`.
