# 2331: `export --live` gives a running guest ENOSPC for overwrites

**Found by** an independent test that checked recorded requests against every promise, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

- **Kind:** errors to a guest (QEMU stops it by default). New in this tree, where `--live` takes a snapshot. **Promises:** P35, and by reading P82; GUESTS ("the guest carries on").
- **Trigger:** no fault. The disks are full, and the admin backs the volume up, as one would before moving it elsewhere. Nobody asks for a snapshot. Overwrites fail while the export outlasts `wait_for_room_seconds`. It showed first under mixed load.
- **Cause:** the temporary pin makes every block count as a hole (`Reader::holes`, `crates/volume/src/reader.rs`), so `Space::judge` says `Full`.
- **Script:** `a_live_export_gives_overwrites_enospc.py`; control: no export.
- **Fix:** a temporary snapshot must yield: when its volume is refused room, delete it and fail the export. Or set the room aside first, and refuse the export without it.

**Test.** `lab/reproducers/finds/history/a_live_export_gives_overwrites_enospc.py`, which is expected to fail.
