# 0159. H19: writes stalled after a sync check

**How it showed.** Some servers reached their clients but not their peers. Writes went on until a sync check, which every new manager orders.
Then they waited for good: at 8+4 with three such servers and no fault, and at 4+2 with one and a silent liar.

**Cause.** In a sync check a member refused the tags of each peer that had not named its incarnation again, since it might have missed that peer's notice.

**Fix.** The rule is deleted, with its mutants `sync_check_keeps_old_tags` and `sync_check_refuses_at_once` and its unit test. Since
[L3](0103-two-disk-faults-in-turn.md), a server whose notice some peer has missed is not in sync, so its fault is not over. `missed_notice::` shows that.

**Test.** `partition_under_a_check::`, of which two fail without the fix.

**Cost.** A sync check no longer ends a lost disk's fault while some peer withholds its confirmation.
