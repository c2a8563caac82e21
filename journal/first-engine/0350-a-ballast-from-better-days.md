# 0350. N350: a store promised the space of a ballast that was made for a larger disk

**How it showed.** A store made its ballast on a file system of 4 GiB, of which another program then left it 48 MiB. Ordinary writes, all
of which it had room for by its own count, then stopped it.

**The cause.** The capacity is what the store's files take plus what is free. Of that, the store set aside the ballast that this capacity calls for,
192 KiB, while the files still had 8 MiB. Since [0142](0142-a-store-that-has-run-out-of-space.md) a refusal removes only half of them, and the other half is more than
so small a disk's reserve.

**The fix.** The ballast is measured too, and its surplus is not counted as capacity. To cut the files down would give their space to the other program.

**The test.** `a_store_whose_file_system_has_shrunk_does_not_promise_the_space_of_its_ballast` failed without the fix.

**The cost.** Such a store reports up to 8 MiB less. Each measurement lists the directory once more, and opens both files.
