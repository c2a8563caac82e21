# 2309: With 2f servers down, `volume export` hangs after any reader, and then nobody can read the volume

**Found by** an independent test of the clients, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Kind:** hang. **Promise:** P19 ("a cleanly detached volume is readable").
- **Script:** `an_export_with_two_servers_down_hangs_and_leaves_the_volume_unreadable.py`.
- **Trigger:** ordinary faults, and an admin who only reads. The volume is detached and `ok`. Two servers die. `export --live` works. A plain `export` then hangs, and after Ctrl-C so does `export --live`.
  A plain export works if no reader has come before it. Seen once as well: after a default `attach` to a gateway, a read and a `detach`, a read-only attachment is not served.
- **Cause:** the reader leaves a shared log without room, and a volume "leaves shared mode only by a close" (`crates/ledger/src/sharing.rs:5`, `16`). `export` attaches exclusively though it never writes (`crates/stonework/src/image/export.rs:52-56`).
  Its opening fences the log. The close needs five servers, and nothing takes the fence back.
- **Shown:** 4 of 4. **Control** (`--live` both times): 0 of 4.
- **Fix:** a log that never had room has no entries, so it needs no quorum to be left. And let `export` be a reader that keeps writers out.

**Test.** `lab/reproducers/finds/clients/an_export_with_two_servers_down_hangs_and_leaves_the_volume_unreadable.py`, which is expected to fail.
