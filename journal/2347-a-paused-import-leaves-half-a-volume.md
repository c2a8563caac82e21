# 2347: An `import --create` that was paused for 35 s fails, and leaves half an image under the volume's name

**Found by** an independent test of the clients, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Kind:** other promise. **Promise:** P107.
- **Script:** `a_paused_import_leaves_half_a_volume.py`.
- **Trigger:** an ordinary fault, such as Ctrl-Z. No other command touches the volume, which is then detached and can be booted. The command does say that it holds only a part.
- **Cause:** the manager has removed the silent node. With no attachment left, the import takes the volume for its own only in generation 1, which its own opening has ended (`crates/stonework/src/image/import.rs:146`, `170-174`).
- **Shown:** 3 of 3. **Control** (2 s): 0 of 3.
- **Fix:** go by the volume's last writer, and not by its generation. Seen once as well: Ctrl-C while the manager is down leaves the volume, since the deletion is tried only once (line 177).

**Test.** `lab/reproducers/finds/clients/a_paused_import_leaves_half_a_volume.py`, which is expected to fail.
