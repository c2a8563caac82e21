# 2871: Servers waited for a manager that had died

**Found** in the first engine ([0304](first-engine/0304-a-recovering-manager-that-dies.md)), and never ported ([1685](1685-a-second-reading-of-the-changed-checks.md)). A model has told its story to the second engine's real manager, members and holders, on a paused clock.

**Result.** The bug is gone. A promise covers only proposals, and a signed record is taken from anybody.

**Test.** `a_server_takes_an_earlier_terms_fence_from_a_host_after_the_manager_has_died`.
