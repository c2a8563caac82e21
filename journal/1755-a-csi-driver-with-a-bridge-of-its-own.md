# A CSI driver with a bridge of its own

## The problem

A pod needs a block device of its host, and a gateway speaks NBD. The device must outlast a restart of the gateway and of the plugin, grow while in use, fail once its attachment has ended, and keep the secret off command lines.

## The options

| way | a gateway's restart | grows in use | the secret | verdict |
|---|---|---|---|---|
| The kernel's nbd | needs a supervisor that reconnects through netlink | through netlink | hidden, with our own handshake | Probably the fastest. Not built: the kernel that runs the tests has no nbd. |
| nbdfuse and a loop device | I/O errors | no | on the command line | Not tried. |
| qemu-storage-daemon's FUSE export and a loop device | `reconnect-delay` | yes, by `blockdev-reopen` onto a second connection | hidden, through QMP | **It corrupts data.** |
| Our own FUSE file (`fuser`, and the NBD client that we had) and a loop device | waits | yes | fetched from the API | Chosen. |

qemu-storage-daemon was the first choice, and `dd`, a discard and a live resize all worked. Then fio, with 16 writes of 4 KiB to 1 MiB in flight, found other requests' data in its blocks on the first run.
That was QEMU 7.2.22 over plain nbdkit, with no Stonework involved. The likely cause is that the export reads the next request into the buffer of a write that is still waiting. A like job is now a test of the bridge.

## Numbers

fio on one volume of a six-server dev cluster in memory, in turns of 2 s, on 32 cores at load 270. They are rough.

| job | through the loop device, a second | fio's NBD engine at the same socket |
|---|---|---|
| 4 KiB random reads, depth 16 | 9,156; 9,974; 9,462 | 15,400; 18,800; 19,200 |
| 4 KiB random writes, depth 16 | 8,186; 4,874; 6,550 | 10,100; 10,800; 12,400 |
| 1 MiB reads, depth 4 | 285; 296; 258 | 314; 281; 355 |

A bridge then had 23 MiB resident. Attaching, formatting and mounting 40 GiB took 0.4 s with XFS and 0.2 s with ext4. fio wrote and verified 1.5 GiB with no error while the gateway was killed 25 times.

## Smaller decisions

- **Formatting.** That `blkid` finds nothing does not show that a device is empty. The API's `used_bytes` is as of the last commit, and leaves out what a clone inherits. Block status is exact, and reads no data.
- **The node plugin is a host's service.** In a pod, the bridges would have to escape from its control group. The gateway is installed on the host anyway, and the host's token then stays out of Kubernetes.
- **A bridge never follows a new address,** since another host may have written in between.
- **XFS is the default.** A mounted ext4 grows only with `CAP_SYS_RESOURCE`, which the tests do not have, so only its refusal has been seen. `PR_SET_IO_FLUSHER` needs the same, and is untested too.
- **A volume with snapshots is not deleted,** which the specification allows. Hiding it until its last snapshot goes would need state, or a rename in the API.
- **Only a tenant's token.** csi-sanity first failed five cases, because an ID with no tenant got `forbidden`. Taking that for "not found" would let a detach with the wrong token seem to succeed. Such an ID is now simply not the driver's.
- **The specification is vendored at 1.3.0,** from `k8s-csi`, whose own bindings are for a far older tonic. It lacks `ReadWriteOncePod`'s own access mode, group snapshots and modifying a volume.
