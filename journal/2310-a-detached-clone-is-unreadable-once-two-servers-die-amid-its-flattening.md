# 2310: A detached volume cannot be attached or read if 2f servers die while the steward works on it

**Found by** an independent test that checked recorded requests against every promise, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

- **Kind:** hang. **Promises:** P19, P28; OPERATING ("A volume whose detachment has ended can be attached and read").
- **Trigger:** a clone that no host has ever had is being flattened, and two of six servers are killed. `attach` then fails after its wait. It showed with plain kills too; the script's pause only makes the moment sure.
  `snap rm` and `export --live` of a cleanly detached volume did the same, once each, when run in the seconds before the manager has missed two hung servers. By reading, so does the cleaning of P74.
- **Cause (read, not traced):** `Upkeep::review_closer` (`crates/manager/src/upkeep.rs`) has the steward *open* the idle volume, and `clean_and_release` (`crates/volume/src/garbage.rs`) cannot leave it without votes.
  The host's `next::open` (`crates/ledger/src/next.rs`) then fences that log, and needs q members to close it, although the steward never writes an entry. It needs no reader.
- **Script:** `a_detached_clone_is_unreadable_once_two_servers_die_amid_its_flattening.py`; control: no flattening.
- **Fix:** a log that the steward got from an idle volume is empty, so let `open` and `fence` begin afresh on it, with no close.

**Test.** `lab/reproducers/finds/history/a_detached_clone_is_unreadable_once_two_servers_die_amid_its_flattening.py`, which is expected to fail.
