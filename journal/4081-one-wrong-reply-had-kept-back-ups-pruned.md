# 4081: One wrong reply had kept back-ups pruned

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** With no rule of retention, one 404, one short listing or one flipped bit made a pruning delete a whole chain. Later back-ups succeeded on the ruin.

**The cause.** The pruning deleted the pieces of every id whose manifest it had not read, and each older back-up whose chain looked broken. The S3 client also took any XML for the last page of a listing.

**The fix.** Only sealed objects condemn (4080). A page must be a whole `ListBucketResult`, or is asked for again.

**The cost.** See 4080.

**The test.** `no_wrong_reply_makes_a_pruning_delete_what_is_kept` gives each reply of a pruning wrongly in three ways.
