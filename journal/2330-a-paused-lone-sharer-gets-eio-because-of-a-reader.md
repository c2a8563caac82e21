# 2330: A paused gateway's guest gets EIO because a reader was attached

**Found by** an independent test of shared mode, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Script:** `a_paused_lone_sharer_gets_eio_because_of_a_reader.py`
- **Kind:** other promise. **Promises:** P22, and GUESTS: "A gateway that is only paused keeps its connections ... unless another writer has had the volume meanwhile".
- **Trigger:** an ordinary fault. The only writer has `--mode shared`. Its gateway is paused for 15 s, and a reader is attached meanwhile. QEMU is hung up on, sends its write again, and gets EIO. No gateway crashes.
- **Cause:** one sharer and a reader make `Mode::Shared` (`crates/manager/src/registry/attachments.rs:75-81`), so the steward's close clears `last_writer` (`crates/ledger/src/sharing.rs:90`), and the holder fails its writes (`crates/volume/src/petitioner.rs:145-147`).
- **Shown:** 4 of 4. The control held 4 of 4.
- **Fix:** clear `last_writer` only once a second writer is attached.

**Test.** `lab/reproducers/finds/sharing/a_paused_lone_sharer_gets_eio_because_of_a_reader.py`, which is expected to fail.
