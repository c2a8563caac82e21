# 4505: A late detach passes a restarted manager

**This bug is open.** It is what the fix of 4224 leaves, and no further fix was tried.

**Found by** an independent test of the fixes to the gateway and its connectors, by a model. A CSI controller was cut off amid a detach, and another took its place and attached the claim to the same node again. The manager restarted, and the network healed. The old request then detached the running pod, in two plays of two.

**The cause** (only read, and not proved). The order of decisions that [4224](4224-a-late-detach.md) keeps is only in the leader's memory, as API.md says.

**The proposed fix.** There is none yet.

**The test.** `a_late_detach_undoes_no_later_attach_after_a_restart_of_the_manager` is expected to fail.
