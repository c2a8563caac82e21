# 1322. N1322: a member stays out of sync on a version that needs a dormant source

**Open.** It breaks P24, and loses no data. The protocol's limits admitted it, but it had no test. It is [N800](0800-two-members-with-a-write-that-nobody-can-finish.md) with one such member instead of two.

**How it showed.** In a story at 4+2. Only server 0 has committed a dead write B. It is down while three other holders are replaced and become dormant, and server 1 hides B from a close. Then server 0 is back, and nobody lies.
Ten minutes later server 0 was still `rebuilding`, and four other members were `unconfirmed`. All were in sync once the block had been written.

**Cause.** Server 0 has dropped the version before B, and waits for its peers to finish B. They must not use a dormant source's piece for that, since a close may have passed over B.

**Test.** `a_member_gets_in_sync_though_its_lone_commit_needs_dormant_sources` is expected to fail.

**How long it lasts.** The story has no manager. Its four other members count B as abandoned, so by reading, a manager that runs has the block rewritten, and that ends the wait.

**Not built.** Server 0 could give up B and rebuild the older version. A correct member would then go back on a commit, which the argument for safety does not allow for.
