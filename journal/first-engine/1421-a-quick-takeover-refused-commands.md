# 1421. N1421: after a quick takeover, the new leader refused commands

**Fixed. It cost availability only, and only where `etcd.takeover_seconds` is below its default of 5.**

**How it showed.** The system tests were run with random delays of up to 300 ms in the servers' reports. In `attach_works_while_managers_and_members_of_etcd_fail`, the command that follows the pause of the leader
was refused with "too few servers have reported", though every server was well.

**Cause.** A server waits 6 s for a leader that hangs, and then needs some rounds of reports to give the next one its promise. That one holds requests for the 4 s of its grace period, and then refuses them.
It can lead as soon as four fifths of `takeover_seconds` after the hang. With the test's 3 s, as little as 0.4 s was left for those rounds, and with 2 s often nothing. The default leaves 2 s.

**Fix.** On etcd, a new leader's grace period is longer by whatever `takeover_seconds` lacks of 5. Nothing changes with the default or with the embedded database. The system test is unchanged.

**Test.** `a_leader_that_takes_over_quickly_holds_requests_until_the_servers_have_left_the_old_one` uses a fake clock, and fails without the fix.
With `takeover_seconds = 2` and no added delay, the system test failed 2 times of 3 without the fix, and passed 3 times of 3 with it.

**Cost.** With such a setting, a new leader takes that much longer to go on without servers that really are down, and to give its first assurance. Counted from the old leader's hang, that is no later than with the default.
