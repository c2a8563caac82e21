# 2306: A large volume in shared mode never frees garbage: it fills the cluster, gets ENOSPC, and then hangs

**Found by** an independent test of large volumes and slow links, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Kind:** error and hang. **Promises:** P12, P35, P7.
- **Script:** `a_large_shared_volume_fills_the_disks_with_garbage.py`. It needs 15 GB under `$TMPDIR`, and 180 to 195 s on a busy machine, since no smaller index passes the limit.
- **Trigger:** plain use. A volume whose index has over 2^22 extents, holes included, has a reader or sharer. Here that is 8.1 GiB, written in 4 KiB to every other block. By the same count, 16 GiB that were written at random in 4 KiB should do.
  The guest then overwrites the same 64 MiB.
- **Seen:** each overwrite takes new space, and none comes back. After 1.2 GiB a new block gets ENOSPC, with 13.2 GiB used for data that take 10.8. With overwrites alone (argument `hang`), all ten disks fill to their last 70 MiB,
  the volume passes a thousand generations, and an overwrite gets no answer in 60 s or 70 s.
- **How often:** ENOSPC 2 of 2, and the hang 2 of 2. Control (the same data written in one piece, and the same reader): 0 of 2, and the space stays at 10.8 GiB.
- **Cause:** a census walks at most 2^22 steps in one commit (`crates/index/src/cleaner.rs:48`, `:217`), and goes on in the next. But only the steward's closes clean a shared volume, and each has a new `Index`
  (`crates/volume/src/close.rs:49`), whose drop discards the census (`crates/index/src/index.rs:50`). So each close walks the same first 2^22 extents, and never comes to find a dead part (`crates/index/src/census.rs:184`).
  The live blocks are never counted again either. `has_more` stays true, which at last denies the next log even its least room (`crates/volume/src/sharing/room.rs:151`).
- **By reading, it begins sooner.** The two walks share the steps, so above 2^21 extents no victim is ever copied, and only wholly dead parts are freed. Stamps count too, and sharers make one for each write.
  `window_start` is lost in the same way, so only the first window of a shared volume's catalogs is ever cleaned.
- **Fix at the root:** let the steward keep each shared volume's census and `Progress` from one close to the next. A close that is short of room must finish its census, as one that `was_evicted` does, since a manager can restart.

**Test.** `lab/reproducers/finds/size/a_large_shared_volume_fills_the_disks_with_garbage.py`, which is expected to fail.
