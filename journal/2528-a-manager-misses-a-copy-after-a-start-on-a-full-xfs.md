# 2528: A manager misses a copy after a start on a full XFS

**Found by** an independent test of the store, by a model, on real processes.

**How it showed.** The manager started on a full XFS. Older files were later copied over its directory. It took them for current, and a used token admitted a second key (P89, P59).

**Cause.** The fix of 2319 kept the old mark of the directory when it could make no new one, and the older state names that mark too.

**Fix.** The old mark is removed in any case.

**Cost.** If even that leaves no room for a new one, the next start needs a `resume`.

**Test.** `lab/reproducers/finds/disks/a_manager_misses_a_copied_directory_after_a_start_on_a_full_xfs.py`.
