# 0574. N574: four assurances of a manager on an old copy were false

These were left of [T1](0171-yes-too-early.md), and showed in tests of the manager.

| how it showed | cause | fix |
|---|---|---|
| `server drain` said that a server with shards was drained, and could be removed. | The manager had heard no server yet, and its copy was from before the server got them. | No server is drained, or removed without `--force`, until the manager may sign. |
| `can-stop` passed for such a server, with all its peers away. | The same. | It does not pass until then. |
| `status --wait-ok` that began during a recovery passed after `resume` with nothing compared. So did the check that each server must pass on its return. | The counters leap only at the end of a recovery, and servers ignore a number that they have passed. | `resume` orders a check, which every server must pass. |
| `scrub` after a restore got the number of a lost scrub. A server answers that with the earlier outcome, and reads nothing. | That counter did not leap. | A scrub takes its number from the counter of checks. The command also fails if the manager's scrub is older than its own. |

**Tests.** `a_manager_that_may_be_on_an_old_copy_calls_no_server_drained`, `a_manager_that_may_be_on_an_old_copy_lets_no_server_be_stopped`,
`a_check_that_began_in_a_recovery_is_not_passed_without_a_comparison` and `a_restored_manager_does_not_reuse_the_number_of_a_scrub` fail without the fixes and pass with them.

**Cost.** After `resume` the health is `degraded` until every server has compared its data with its peers'. A drained server shows as `draining` for a moment after each start. The numbers of scrubs have gaps.
