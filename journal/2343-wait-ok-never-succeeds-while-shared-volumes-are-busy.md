# 2343: `status --wait-ok` does not succeed while many shared volumes are busy

**Found by** an independent test that checked recorded requests, by a model.

**How it showed.** With 24 busy shared volumes and no fault, the wait failed after 65 s. The plain health flickered between `ok` and `degraded`, and `can-stop` rests on the same facts.

**Cause.** The wait needed one moment in which no log was being closed, and every member had caught up with every volume's last change of logs. A busy shared log changes several times a second.

**Fix.** Only what precedes the check counts.

- The rule that every close counts against a check is gone. A close that is under way at the check marks its log as one that a server may lack, and that mark ends with the log.
- Members must catch up with a change of logs only if the old log had that mark. Any other change is like a commit, which was never waited for.
- For a check, a member that has been whole since may lack later parts. Damage still counts, since it takes back the member's claim to have been whole.

**An attempt that failed.** The records that members must have were first taken when the check began, and the closes when all servers had answered. A close that ended in between was missed. Both are now taken at the later moment.

**Cost.** A close that is under way at a check shows as `degraded` to everybody, until it ends.

**Tests.** `routine_closes_hold_up_neither_a_check_nor_a_stop_and_leave_the_health_ok` and `a_check_ends_beside_a_member_that_always_lacks_the_latest_part`.
`a_check_waits_for_the_close_of_a_detached_volume` and `a_check_covers_a_close_that_ends_before_its_first_answer` guard the rules that were replaced. The finder's script is `wait_ok_never_succeeds_while_shared_volumes_are_busy.py`.

**A changed test.** Drains now end sooner, so `every_original_server_is_drained_and_removed` asked for its first removal before the host's next watch. It now asks once more after 0.1 s, as `server remove` does.
