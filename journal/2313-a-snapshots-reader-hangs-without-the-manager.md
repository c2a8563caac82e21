# 2313: A snapshot's reader hangs without the manager

**Found by** an independent test of snapshots and clones, by a model.

**Open.** The turn of an epoch voids all grants because the record then forgets which attachments have ended. A snapshot's grant that outlived its epoch would therefore give a detached reader its right back. A fix needs a second list in the signed record, which is a change of the stored format, and has not been built.

`a_snapshots_reader_hangs_without_the_manager.py`, also with `exports`. **Hang.** P43; P130. **Ordinary fault.**

- **Trigger.** The volume's epoch of grants turns while the reader's gateway does not hear the manager. The first `volume detach VOL` after any restart of the manager turns it, and so does the 65th export.
  The script pauses the gateway meanwhile, and kills the manager before it wakes. All servers are up.
- **Cause.** A snapshot's grant is bound to the volume's epoch (`crates/map/src/volume.rs`, `honours`), and only the manager gives a new one.
  The same turn exposes snapshots' attachments to the known manager/4, which a random run met with no pause.

**Test.** `lab/reproducers/finds/snapshots/a_snapshots_reader_hangs_without_the_manager.py`, which is expected to fail.
