# 2872: A slow server did not get in sync

**Found** in the first engine ([0911](first-engine/0911-a-server-that-is-slower-than-the-load.md)), and never ported ([1685](1685-a-second-reading-of-the-changed-checks.md)). A model has told its story to the second engine's real manager, members and holders, on a paused clock.

**Result.** The bug was not seen with a disk that takes 0.5 s for each sync. One that is throttled below its load was not tried.

**Test.** `a_server_that_is_slower_than_the_guest_gets_in_sync_under_its_load`.
