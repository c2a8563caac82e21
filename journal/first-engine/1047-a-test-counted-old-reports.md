# 1047. N1047: two tests took old reports for a new write

**How it showed.** `the_leftovers_of_a_killed_gateway_are_collected_and_it_gets_its_volume_back` failed in 1 of 73 runs on a busy machine. In a run that was stopped and examined, one server held the dead write, and no other.
Such garbage [stays](../docs/MANAGER.md#closes-and-garbage) until the volume is opened again, so the product was right.

**Cause.** The test waits until "four servers hold the write", by the sum of the pending versions that the manager lists. That sum included reports from the middle of the write before, which for the two killed servers are never replaced.
So the gateway could be killed before it had sent the write. In 23 of 53 runs a killed server was listed with such versions. The quicker reports of [N953](0953-confirmations-from-different-times.md) probably made that common.

**Fix.** Before it kills the servers, the test has all report anew, and waits until none has anything pending. In each of 49 runs, exactly the four servers then held the write.
`a_gateway_that_was_taken_for_dead_opens_its_volume_again` had the same lines, and has the same fix. No assertion or limit has changed.

**Cost.** None.
