# 0142. H2: a store that has run out of space cannot delete, and after a restart cannot read

**How it showed.** After any of the miscounts of [0143](0143-trims-that-are-never-committed.md),
[0144](0144-trims-that-make-cells-grow.md) and [0145](0145-one-bound-for-all-volumes.md), deleting volumes freed nothing, and
after a restart reads hung too.

**The cause.** With the write-back refused, the journal's tail stands still, and small frames use up the ring. A deletion
freed its allocations only when its frame was durable, and that frame waited for their space. Every response waits for the
last change of metadata, and a start makes one.

**The fix.**

- The member tells the store which removals are those of a deleted volume (`Storage::note_deleted`). While a frame is
  refused, their allocations are freed and punched at once. A crash then leaves those blocks lost, and never wrong.
- Half of the ballast is a file of its own, which no refusal removes. A start that finds the journal and the file system
  full moves half of what is left of it into the journal's file.
- A congested store whose work is refused takes no records without pieces, so that Commits do not use up those frames.

**What is not cured.** The ballast for starts is finite: 1/512 of the capacity, at most 4 MiB, and half as much at each further
start. A store that is stuck, and whose room for frames is used up by changes of metadata, answers no reads until a volume is
deleted or the other program's file is removed. A response may not leave before the fence and the incarnation that it rests
on are durable, so a file system without a free byte must stop it in the end. Copying the pinned records forward in the ring
was considered and not tried: each step needs a checkpoint, and so space in the catalog.

A cure is not impossible, since a start only replaces a few keys of metadata. Two pages that take turns could hold those. But a store keeps a prefix of its changes, so nothing may become durable there
ahead of a refused frame, and a replay would have to merge the two orders. A mistake in that loses acknowledged changes, so it was not built. [Deletions](0520-a-deletion-only-in-memory.md) need no order, and do have such room.

**The tests.** `a_deletion_frees_space_though_the_write_back_is_stuck_for_lack_of_it` failed without the fix, and now calls
`note_deleted` as the member does. `a_store_that_is_stuck_for_lack_of_space_makes_its_next_starts_durable` and
`a_power_cut_after_a_deletion_that_was_not_durable_costs_only_the_deleted_volume` are new.
`a_store_that_is_stuck_for_lack_of_space_starts_any_number_of_times` is expected to fail: with a disk of 64 MiB, 32 starts of one frame each were durable.

**The cost.** Only half as much ballast is given up when another program fills the file system. There is one more file,
`ballast-for-starts`.
