# 2348: An upgrade under `nohup` fails at logout

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`an_upgrade_under_nohup_fails_at_logout.py`

- **Kind:** a nuisance, which breaks no numbered promise. **Trigger:** plain use. The volume in progress is deleted and reported as failed.
- **Cause:** `crates/stonework/src/image/command.rs:145` handles SIGHUP even where it was inherited as ignored. That code also runs every `import` and `export`, and `crates/stonework/src/dev.rs:140` does the same.
- **Seen:** 3 of 3. Control: 0 of 3.
- **Fix:** leave an ignored signal ignored.

**Test.** `lab/reproducers/finds/upgrade/an_upgrade_under_nohup_fails_at_logout.py`, which is expected to fail.
