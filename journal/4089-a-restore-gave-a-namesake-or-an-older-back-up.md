# 4089: A restore gave a namesake, or an older back-up

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** A lost volume was made anew and backed up, and a plain restore gave its zeros. With the newest manifest lost, it gave the one before. And `list` showed two clusters' volumes under one id.

**The cause.** A restore took the highest number that the bucket showed.

**The fix.** `restore` and `verify` refuse a name that several volumes have had, list them, and take `NAME=ID` or a number. `list` shows the cluster. A confirmation stands in for a lost manifest, and a restore without a number refuses if the manager has heard of a later back-up.

**The cost.** A script that restores a reused name must say which volume it means. With two buckets, a restore from the one that is behind needs `--number` if the volume has lost its snapshot for that one. A new cluster cannot know of a back-up that the bucket hides whole.

**The test.** `a_bucket_of_release_0_3_restores_and_a_bare_name_picks_no_namesake`.
