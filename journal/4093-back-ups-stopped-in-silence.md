# 4093: Back-ups stopped in silence

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** After the manager's clock had been ahead once, no back-up followed, and none was overdue. Names that begin with `unfinished-` never got one.

**The cause.** The service and the manager counted from a time in the future. And an import's draft was known by its prefix alone.

**The fix.** The service counts by its monotonic clock from the age that the bucket shows, and believes no future time. Nor does the manager. A draft has the whole form `unfinished-NAME-1f3a9c02` and no tenant, and is overdue unless a copy has it attached. A renamed volume, or a name whose manifests the bucket no longer lists, is looked at again at once.

**The cost.** One listing of the bucket's names at each look, which is at most a minute apart. A volume that is made while the service is down is still not overdue, since the manager does not know the rules.

**The test.** `a_clock_that_was_ahead_once_keeps_no_volume_from_being_overdue`, `the_bucket_says_what_is_due`.
