# 4043: A restore beside one dead server purged the trash

**Found by** an independent test of the manager, by a model.

**How it showed.** Seconds after `resume --force`, deleted volumes were purged because "its space is needed", on disks that were under 1% full.

**Cause.** A relearned server had the capacity 0 until it reported, so all its data counted as excess.

**Fix.** The capacity is an `Option`, and an unknown one makes no server full (4041). A fill counts only for servers that have reported to this manager.

**Cost.** None.

**Tests.** `a_server_whose_size_is_unknown_purges_nothing_and_refuses_no_write`.
