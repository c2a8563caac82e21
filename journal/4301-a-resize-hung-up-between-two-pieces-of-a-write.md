# 4301: A resize hung up between two pieces of a sharer's write

**Found by** an independent test of the gateway's fixes, by a model.

**How it showed.** As in 4222, with `volume resize --reconnect` in place of the restart, and no fault. A QEMU with `werror=stop` and no `reconnect-delay` sent all its pieces again, over another sharer's acknowledged write.

**Cause.** The gateway hung up as soon as the requests in hand were answered.

**Fix.** It goes on serving a local sharer that has a write in hand, has yet to read a write's reply, or has had either within the last second. A connection that arrives from another process with an old size counts as having just written.

**An option that lost, on paper.** To hang up at once and shut the sharer out makes each resize an outage of the busy guests.

**Cost.** A sharer that never rests for a second keeps its old size until it is paused.

**What is left.** A crash between two pieces, and a resize while QEMU or the gateway is frozen there for over a second. NBD does not show where a guest's write ends. `finds/open/a_stopped_qemu_undoes_a_sharers_write_after_a_crash.py` shows the crash.

**Test.** `a_resize_hangs_up_on_a_sharer_only_once_it_has_paused_its_writes`.
