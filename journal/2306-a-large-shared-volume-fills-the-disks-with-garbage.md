# 2306: A large volume in shared mode never frees garbage: it fills the cluster, gets ENOSPC, and then hangs

**Found by** an independent test of large volumes and slow links, by a model.

**How it showed.** A volume with 8 GiB of scattered blocks had a reader, and its guest overwrote the same 64 MiB. No space came back. New blocks got ENOSPC, and at last overwrites hung (P12, P35, P7).

**Cause.** A census walks at most 2^22 extents in one commit, and goes on in the next. Only the steward's closes clean a shared volume, and each has a new `Index`, with which the census was dropped.
So each close walked the same first extents. The place of the next window was lost in the same way.

**Fix.**
- A census belongs to the commit that was prepared with it, named by its mark and root, and no longer to an `Index`. This one check replaces three rules that discarded a census: after a failed commit,
  after a stranger's commit, and at a drop.
- The thread's cache remembers how far each large volume has come.
- A close that is short of room, and has no victims in hand, walks on past the limit of steps. Its sharers' new blocks would otherwise be refused after it.

**Wrong guess.** That such a close can always finish its census. The manager begins a close anew after 120 s, so a huge volume's would never end. The steward walks for at most 20 s in one commit.

**Tests.** `a_large_volume_is_cleaned_though_each_commit_has_a_new_index` and `a_close_that_is_short_of_room_gains_some_however_large_the_index`.
`lab/reproducers/finds/size/a_large_shared_volume_fills_the_disks_with_garbage.py` needs 15 GB, and is not in CI.

**Cost.** A large shared volume that is short of room can pause for up to 20 s more in a close. The census of a volume that has left a thread stays in its cache until others evict it.
