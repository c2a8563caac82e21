# 4087: A tenant's token had all its back-ups pruned

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** The token emptied its volume, deleted the back-up's snapshot, and took the volume through the trash three times. Each visit caused a full back-up at once, and only empty ones were left.

**The cause.** The trash dropped the manager's notes, and the service took a missing note for a back-up that was due.

**The fix.** The bucket says what is due. Before a scheduled back-up the service reads the series, and only renews the note if a sound back-up of this volume is younger than `every`. Tenants cannot delete that snapshot any more (4092).

The service also looked a due volume up by its name again, and would have backed up a namesake out of turn. We only read that. It now checks the id.

**The cost.** The service reads each scheduled volume's series once after its start.

**The test.** `the_bucket_says_what_is_due`.
