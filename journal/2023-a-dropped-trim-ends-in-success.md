# 2023: A dropped trim ends in success

**Found by** an independent check of recorded requests, by a model.

**How it showed.** On full disks, zeros for a part of a large block were acknowledged and never written. Sharers had left the block partly a hole.

**Cause.** The holder drops a piece whose unit has a hole, and took a dropped trim for done unless the volume had pins. Closes have since come to [fill whole units](1700-freeing-litter-and-whole-large-blocks.md), so the script holds. But a lying holder can still leave such a unit, or an invalid one.

**Fix.** The holder no longer infers what the dropped units hold. A trim counts as done only where the lookup has found nothing but holes in them. It costs nothing, and a repeated write to plain holes now gets its wait for room even beside a snapshot.

**Test.** `a_dropped_trim_has_had_its_effect_only_if_its_whole_unit_is_a_hole`.
