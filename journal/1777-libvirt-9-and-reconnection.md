# libvirt 9.0 and reconnection

libvirt passes `<reconnect>` to QEMU's NBD client from 9.2 on. Debian 12 has 9.0, which accepts the element and drops it, so its guests get I/O errors when their gateway restarts.

| option | why not |
|---|---|
| `error_policy='stop'` | The guest [stayed paused](first-engine/0046-real-guests.md). |
| The whole disk in `<qemu:commandline>` | libvirt then knows nothing of it: no `blockresize`, statistics or PCI address. |
| `<qemu:override>` | It sets properties of the device, and not of its block node. |
| A proxy that reconnects, such as nbdkit's `retry` filter | One more process for each disk, whose own end is the same problem. |
| Hand the sockets to the next gateway process | It does nothing for a crash. |
| **An `<emulator>` that adds the option** | Chosen. It has seven lines, and the disk stays libvirt's. |

Only the first and the last were tried. The wrapper does not see a hot-plugged disk, which libvirt adds through the monitor.

A migration needs the running domain's XML with another secret and socket. The guide edits `dumpxml --migratable`, so that devices which were added since the guest's definition are kept.

The test's two libvirtds have no network, and migrate through a Unix socket: libvirt refuses a loopback `migration_address`.
