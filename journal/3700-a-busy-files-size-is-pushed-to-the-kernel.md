# A busy claim's size is pushed to the kernel

An independent test, by a model, expanded a raw claim while 16 threads wrote to it. Within 5 to 31 expansions, reads of the new space got EIO, and went on doing so after the writes had stopped.

The loop device had grown, since it takes its size from the bridge's reply to `getattr`. The size that the kernel caches for the FUSE file had not, and reads are cut off there. Our reading is that the kernel discards the attributes of a reply if another request on the file has ended since it asked. We did not trace that in the kernel.

| option | |
|---|---|
| ask again until the cached size is right | Not built. With the bridge's threads all busy, a `getattr` is served only after some request has ended, so it might never win. |
| `ftruncate` or `fallocate` from the plugin | Not built. Both take the file's lock, and would wait for writes that wait for room. |
| a huge fixed size, and `losetup --sizelimit` | Not built. The true size would need a second channel to the plugin. |
| **the bridge stores the file's last byte in the page cache** | That notification raises the cached size whatever else is in flight. The byte is never read, since all I/O is direct. |

`getattr` shows only a size that has been pushed, so a loop device can never be larger than its file. The test `a_busy_block_volume_can_be_read_in_its_new_space` fails with EIO without the push. The finder's script passed its 300 expansions, on a raw claim and on XFS.

## Left open: the authority

Some gRPC clients send a Unix socket's path as the `:authority`, which is no valid authority, and `h2` resets the stream. Its maintainers have not taken the change that would allow it (hyperium/h2, pull request 487). Kubelets send `localhost` since kubernetes/kubernetes 112597.
The cures are a fork of `h2`, or a proxy of our own that decodes and encodes each header block. We took neither for clients that Kubernetes no longer has, and [the manual](../docs/KUBERNETES.md#limits) states the limit.
