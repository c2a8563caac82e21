# A running guest sees a resize

NBD gives the size once, in the handshake. QEMU 7.2 refuses a `block_resize` beyond the size of its latest handshake ("Cannot grow NBD nodes"), and accepts a larger size when it reconnects. It reconnects only
at its next request, and without `reconnect-delay` that request fails. The kernel's client and libnbd never reconnect. The gateway cannot tell these clients apart.

| option | why not |
|---|---|
| Hang up at every resize. | Release 0.1 documents `nbd-client`, and libvirt 9.0 without `<reconnect>`. A resize that is harmless there would take their disks away. |
| Announce a huge size, and let QEMU's `raw` driver show a part of it. | Every other program that is given the URI sees a false size. |
| QEMU's `yank`. | By its source, it ends the connection for good. We did not try it. |
| A mark on the attachment that its client reconnects. | It would spare the flag, but a URI outlives the client for which the mark was true. |
| **`resize --reconnect`.** | Chosen. |

The request is stored as a size, below which a connection is hung up on, and not as an event. So it may be repeated, or given later for a resize that lacked it, and a connection that knows the size is never
disturbed. The gateway applies it only once it has the record with that size, or QEMU would come back and be told the old one. The command waits until the gateways say so.

The hang-up is that of SIGTERM: the requests in hand are answered. It comes at the client's next request, since QEMU would not notice an earlier one. An idle guest therefore needs one read through the monitor.
