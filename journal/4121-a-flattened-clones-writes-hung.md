# 4121: A flattened clone's writes hung

**Found by** an independent test of the data path, by a model.

**How it showed.** A clone was flattened while its guest ran. Some writes later its holder's commit never ended, and once the guest had used up its room, every write hung. Nothing had failed.

**The cause.** A trim on one level of the index and a write on another can together hide a leaf. A flattening does not enter a hidden leaf, so the pointer into the ancestor stays, and is meant to count as invalid from then on.
But the holder passed its cached lines from each commit to the next, also across the one that ended the inheritance. With the ancestor's line it took the leaf for valid, and asked for ever for a page that it no longer had the right to read.

**The fix.** The commit in which `inherits` changes shares no cache with the one before (`Tree::heir`). The holder then sees just what a new process would. Only a commit changes that field, and a rollback's commit was never an heir.

**The cost.** The holder's index is cold once, at the end of a flattening.

**The test.** `a_holder_commits_over_a_hidden_leaf_of_the_clone_that_it_has_flattened`, which failed before the fix, and the mutant `keeps_inherited_lines`. The finder's script holds.
