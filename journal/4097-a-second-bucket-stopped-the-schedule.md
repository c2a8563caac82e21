# 4097: Back-ups to a second bucket stopped the scheduled ones

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** A cron job ran `backup create` to a second bucket. The service never backed that volume up again, and `backup status` said `ok`.

**The cause.** The manager has one note for each volume, and the service went by that.

**The fix.** The service asks its own bucket what is due (4087). And `backup create` tells the manager nothing if its file has another `every` for the volume than the service has noted.

**The cost.** A second file that repeats the service's schedule still writes the note. While the service is down, its back-ups then keep the volume from being overdue. A note for each bucket would need a new format.

**The test.** `the_bucket_says_what_is_due`.
