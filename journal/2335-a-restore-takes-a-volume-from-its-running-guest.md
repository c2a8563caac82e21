# 2335: A restore takes a volume from its running guest

**Found by** an independent test of the manager and its restores, by a model.

Paths and lines are those of `next/` at 04c87562.

`a_restore_takes_a_volume_from_its_running_guest.py`. **Other promise: the guest loses its disk, and its URI is dead.** P85, P22. **Ordinary fault.**

- **Trigger.** The attachment is *in* the back-up, the volume's epoch of grants has turned since, and the gateway calls before the manager has relearned the volume.
  The epoch turns after 64 ended attachments, and for a shared volume at any earlier restore (`twice`). The script pauses the servers for 3 s. A random run met it with no pause.
- **Cause.** The restored manager answers the first watch with a proof made from the back-up's old record (`crates/manager/src/requests/attachments.rs:302`), and the host replaces its good proof with that
  (`crates/control/src/client.rs:404`). The newer record then makes the manager forget the attachment (`crates/manager/src/registry/attachments.rs:220`), and the claim is refused as too old (`crates/manager/src/claims.rs:76-80`).
- **Showed** 3 of 3; `twice` 3 of 3. Control, the gateway late: 0 of 5.
- **Fix.** A host keeps the proof with the highest revision. It costs nothing.

**Test.** `lab/reproducers/finds/manager/a_restore_takes_a_volume_from_its_running_guest.py`, which failed 20 of 20 times before.
