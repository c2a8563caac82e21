# 2873: A liar took a name for good

**Found** in the first engine ([1411](first-engine/1411-a-liar-takes-a-name-for-good.md)), and never ported ([1685](1685-a-second-reading-of-the-changed-checks.md)). A model has told its story to the second engine's real manager, members and holders, on a paused clock.

**Result.** The bug is gone. A record whose groups are unknown holds no name.

**Test.** `a_liar_that_shows_a_volume_without_its_groups_takes_no_name`.
