# 2393: Writes hang beside two spares while a leaver is in maintenance

**Found by** an independent test of the fixes of keys, moves and the salvage, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

`writes_hang_beside_spares_while_a_leaver_is_in_maintenance.py`. **REGRESSION of 417ba715..81ddeef6. A hang, ordinary faults.** P26, P177.

- **Trigger.** A leaver is off for maintenance, and its joiner dies. The joiner is not replaced, though a spare is up. When a further member dies, however much later, neither is replaced and writes hang. Before, both are replaced, and writes go on.
- **Cause.** `give_up_joiner` (`planner/moves.rs`) sets `has_copy` by `is_in_maintenance`, and that branch acts only if the former member is up. `holds_up_other_moves` has no effect there. After the second death `try_dismiss_former` is no longer safe either, so it is too late to stop waiting. `status` does advise `server remove --force`.

**Test.** `lab/reproducers/finds/salvage/writes_hang_beside_spares_while_a_leaver_is_in_maintenance.py`, which is expected to fail.

The change that caused it stays, since without it the leaver deletes a healthy copy (2067).
