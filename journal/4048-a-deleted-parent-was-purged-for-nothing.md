# 4048: A deleted parent was purged for space that its clone kept

**Found by** an independent test of suspected losses, by a model.

**How it showed.** When the disks passed 80%, a deleted image was purged, though its live clone kept all its blocks. The next volume was then purged too.

**Cause.** `freed_by_purge` counted the parts that clones keep. It also counted on a deleted clone's pin that live clones kept.

**Fix.** Both are left out. A volume whose live clones keep most of its data is purged last, and only for a write, to which its reserve for cleaning may still matter.

**Cost.** None.

**Tests.** `a_parent_whose_clone_keeps_its_data_is_not_purged_for_the_fill`.
