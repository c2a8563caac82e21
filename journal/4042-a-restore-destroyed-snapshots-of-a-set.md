# 4042: A restore destroyed confirmed snapshots of a set

**Found by** an independent test of the manager, by a model.

**How it showed.** A back-up of the manager was made while a set was being taken. The set succeeded, and one of its snapshots was deleted later. After a restore, the manager deleted all the others.

**Cause.** The back-up had the set as open. One member was missing from its relearned record, so the set seemed broken, and was called off.

**Fix.** A snapshot that is taken goes with its set only if another member's log has been checked in this term, and its pin was never made. A recovery never continues an open set, since the lost manager may have let some of its volumes go on. The deletion is now in the audit log.

**Not chosen.** Forgetting the open sets when a recovery begins leaves half a set, though the back-up knows better.

**Cost.** If a restarted manager cannot reach one member's log, the guests go on after 15 s as before, but the other snapshots stay until that log answers.

**Tests.** `an_old_state_with_an_open_set_destroys_none_of_its_snapshots`, `a_set_is_called_off_though_a_restarted_manager_cannot_reach_one_of_its_logs`, and the mutant `calls_off_taken_sets`.
