# 4142: Copies pass the memory limit in an outage, and hold up healthy volumes

**This bug is open.** It is what the fix of [4141](4141-copies-were-in-no-budget.md) leaves, and no further fix was tried.

**Found by** an independent test of that fix, by a model.

**How it showed.** A gateway with the default limit of 2,048 MiB flattened 200 clones of 5 images, and two of six servers died. Within 20 s it grew from about 1,000 MiB to 3,609, 3,657 and 4,175 MiB in three plays. Without the outage it stayed at 1,001 MiB.

The window also has a cost that 0.3.0 had less of. With one worker and 240 stalled flattenings, a guest whose own code outlasted the outage waited 15.6 and 16.9 s for a write. With 0.3.0 it waited 4.0 s.

**The cause** (only read, and not proved). Reads go on with four servers, and only the new segments stall. The window lets one batch of each new lane past the stalled ones, with no bound on their sum, and six servers gave about 46 lanes. All lanes share one queue, so each windowful of doomed batches costs those behind it 2 s.

**The proposed fix.** Untried: a stalled batch gives up its data, and reads it again once its servers answer.

**The test.** The project has none yet.
