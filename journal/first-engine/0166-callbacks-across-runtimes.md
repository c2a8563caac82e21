# 0166. H26: the library's callbacks deadlocked across runtimes

**How it showed.** Two volumes on two runtimes were copied into each other from callbacks, and no copy ended.

**Cause.** `Volume::submit` waited for room unless it ran on that volume's own I/O thread. So each runtime's thread waited for the other.

**Fix.** It waits on no runtime's I/O thread.

**Test.** `callbacks_that_submit_to_another_runtimes_volume_do_not_deadlock` fails without the fix and passes with it.

**Cost.** What callbacks submit to another runtime's volume is no longer held to 64 MiB, as was already so within one runtime.
