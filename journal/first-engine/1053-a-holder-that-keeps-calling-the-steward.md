# 1053. N1053: beside slow disks, a lying holder can hold up a command against another host

**Open.** It is what is left of [N1045](1045-openings-held-up-a-fence.md).

**How it shows.** In a test of the manager. A holder keeps opening its volume, and saying that it has run out of quota. The servers take 1.5 s to sync a record. A reader's `volume detach` then never shows as confirmed, and fails after its wait,
though the servers have the fence. With quick disks it succeeds.

**Cause.** The steward may fence such a holder once a second. Each time that is a new record for `fence_holds` to wait for.

**Why it is not fixed.** A command would have to ask about the revision of its own change, which is a new request. Leaving the steward's records out of `fence_holds` was not tried: a `detach` may rest on one of them, and could then succeed too early.

**What to do.** Detach the holder.

**Tests.** `nor_does_it_hold_up_a_detach_beside_slow_disks` is expected to fail. `a_holder_that_keeps_calling_the_steward_does_not_hold_up_a_detach` has the quick disks.
