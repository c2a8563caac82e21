# 1420. N1420: a test opened the attachment that it had just revoked

**The test's set-up is fixed, and the product is unchanged.**

**How it showed.** In one of six runs of the system tests on a busy machine, the first write of `a_reader_cannot_write_outlives_a_takeover_and_can_be_revoked` met a reset connection.

**Cause.** The tests of `attachments::` detach the volume from all gateways, attach it again, and open it by its name. The logs show that the gateway heard of the detach 2 ms after the new attachment was made.
In between, the name still led to the revoked attachment. The gateway then rightly closed that connection, since a revoked attachment must not write.

**Fix.** The set-up waits until every gateway says that it has no such volume. The tests themselves are unchanged, and still open a new attachment as early as they can.

**Test.** For a trial, the gateway's watcher slept for 300 ms before it acted on each changed list. All five tests that use this set-up then failed without the fix, each at its first write or trim. With the fix all passed.

**Cost.** None.
