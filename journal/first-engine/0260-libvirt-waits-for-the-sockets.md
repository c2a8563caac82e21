# 0260. T6: libvirt started before the gateway's sockets existed

This was found by reading. The gateway's unit is ordered before libvirt, but with `Type=exec` it counted as started before it
had heard from the manager, and so before it had made any attachment's socket.

**The fix.** The unit has `Type=notify`. The gateway says that it is ready once it has made the sockets of the manager's first list, and has
tried to open those volumes.

**The test.** `systemd_starts_guests_only_once_the_gateway_has_made_their_sockets`, which plays systemd's part. The unit has not been run under systemd.

**The cost.** While no manager answers, libvirt and `systemctl start stonework-gateway` wait for a minute, and for the call that is then under way.
