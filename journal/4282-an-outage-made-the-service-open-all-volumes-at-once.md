# 4282: An outage made the service open all volumes at once

**Who found it.** An independent test of the back-ups' fixes, by a model.

**How it showed.** With `parallel = 1` and three servers paused for 45 s, 22 back-ups were attached at once afterwards.

**The cause.** A back-up that waits for its snapshot gives up its place, and asked for one again only at its first byte. By then it had opened the volume, with a client of its own.

**The fix.** It waits for a place before it attaches.

**The cost.** None that we know of. Back-ups that stall after they have opened their volumes still give up their places and keep their memory, so that they hold up no others.

**The test.** The script that found it now sees one back-up attached at a time, in 228 MiB. `back_ups_that_have_waited_for_an_outage_open_their_volumes_in_turn` passes without the fix too, for a reason that we have not found. So it shows only that back-ups go on after an outage, and no lasting test guards the fix yet.
