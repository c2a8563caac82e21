# 0621. N621: one liar made a spared sharer's write wait for the manager

**How it showed.** In a story. A liar answers every Prepare with `OverQuota`. A fence [spares](0165-sharers-without-a-manager.md) the sharer, and no manager closes the generation. The write that met the fence never ended, though the five others would have taken it.

**Cause.** A write that a quota had refused waited for the close, and one member's word was enough for that.

**Fix.** It waits only if f+1 members have refused it. Otherwise it goes on in the new generation, after the usual random pause. Its secret is still hidden, so that is as safe as any new attempt.

**Test.** `liars_that_plead_a_quota_do_not_make_a_spared_write_wait_for_the_manager`, at 4+2 and 8+4, fails without the fix and passes with it. The mutant is `one_refusal_awaits_the_close`.

**Cost.** If f or fewer correct members have refused the write and others are silent, it leaves a pending version that this close does not remove, as a write that begins under the spared grant does.
