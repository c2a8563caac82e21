# 4321: A test of salvages lost its stall

**How it showed.** `a_salvage_decides_again_when_servers_return_before_its_commit` ([2460](2460-a-salvage-decides-again.md)) began to fail every time.

**Cause.** The test needs a closer that has decided, and then waits for servers that do not answer. A trace showed that the salvage now ended after 36 s, before they came back, which the admin's consent allows.
Its commit was empty, and so needed no votes. The wait for the holder's lease was not the cause: without it the salvage ended after 30 s.
By our reading the closer had only ever waited for the index, which one data column now restores. We did not bisect.

**Fix.** The test was wrong. Three servers now have old disks, and the log has a second entry that the closer keeps, so its commit needs their receipts and votes. The test also asserts that the salvage is still under way when they come back.
With the rule of 2460 taken out, it loses the write.
