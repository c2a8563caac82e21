# 4284: A killed first back-up left its pieces for good

**Who found it.** An independent test of the back-ups' fixes, by a model.

**How it showed.** The first back-up under a new name, or to a second bucket, was killed. Its pieces stayed through later back-ups and prunings.

**The cause.** Only a success at the same number condemns pieces (4080). In an empty series a back-up took number 1, but the next saw its pieces, and stepped over the manager's note.

**The fix.** A back-up steps over the note in an empty series too, so both take one number. No rule of deletion has changed.
**Two cases are open,** and their pieces stay until `backup delete`: the note moves between the two attempts, as when the service backs the volume up to another bucket, and the killed attempt was of release 0.3.0, whose ids name no volume.
We did not let pieces expire with their number. Under `keep_within` they may be a hidden success that is younger than all that the bucket shows, so that would be a guess.

**The cost.** The numbers of a volume go on after a renaming, after `backup delete` and in a second bucket, where they began again at 1.

**The test.** `a_killed_first_back_up_under_a_new_name_is_removed`. `a_killed_back_up_is_removed_though_another_bucket_has_got_one_since` is expected to fail.
