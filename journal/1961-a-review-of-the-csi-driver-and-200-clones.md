# A second reader finds four faults in the CSI driver, and 200 clones boot

## The driver

The driver passed csi-sanity, which never loses an attachment and never calls out of order. A review that aimed at lost data found these. Each has a test that failed before its fix.

| what happened | why | fix |
|---|---|---|
| A new pod saw a file that another host had deleted. | The volume had been away and back. A kubelet does not stage again, and publishing bound the old mount with its cache. | Publishing asks the bridge whether its attachment still works. |
| A pod's raw device vanished, and its number was free for the next volume. | An unstaging had failed because a process had the device open. The kernel removes such a device when it is closed, but the next staging had used it again. | Such a device is refused until it has gone. A second device beside it would have a second cache. |
| A raw volume was formatted under its pod. | The pod's write was still in the host's cache, so the gateway called the volume empty. | A volume has one mode at a time on a host. |
| After a refused unstaging, no further pod could start on an ext4. | The staging path was unmounted before the check. | The check comes first. |

Two things were seen by reading, and are left. A controller that is killed while a detach is in doubt forgets that, so a late copy could end a newer attachment, which gives errors and no wrong data.
And a `CreateVolume` that repeats a clone's name with a larger size grows the clone, since it cannot be told from a call that was cut short.

## 200 clones

    STONEWORK_CLONES=200 cargo xtask test clones_of_one_image

Each guest is Debian's kernel with BusyBox, in 192 MiB, emulated. All are started paused and then resumed together. Each writes six files of its own, and rests until all have booted.
It then reads them back, and its disk is exported and checked with `e2fsck` and against the guest's checksums.

In one run on six servers and two gateways, all 200 booted and passed, and the health was `ok` while they ran. The last had booted after 187 s, on 32 cores that were busy with other work,
so that is no figure for the storage. The disks then held 235 MiB with parity. The run needs about 50 GB of memory. It showed nothing to fix.
