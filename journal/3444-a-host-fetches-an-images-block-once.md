# A host fetches an image's block once

## The problem

Clones of one image [boot at once](1961-a-review-of-the-csi-driver-and-200-clones.md), and each fetched every block for itself, from an image that may lie on only six servers.

## The choices

| choice | other options | why |
|---|---|---|
| One cache for all the threads of a key | One for each worker, without a lock | A gateway has up to eight workers, so a block would be fetched and kept eight times. Two keys in one program share nothing. |
| It has only inherited blocks, for guests' reads | Every block that is read | A guest has a page cache for its own blocks. Ours would only flatter a skewed benchmark. |
| A read waits for a block that another is fetching, for up to a second | A cache alone | Clones that boot together all miss together. The other's read may be stuck for a reason of its own, such as a detach. |
| Blocks are kept checked and encrypted, under their segment's id and descriptor | Plain, under their address in the snapshot | Nothing is ever stale. A volume finds a block only through a line of an ancestor's catalog, whose hash is in its own record, and only in a live part. That is the servers' own rule, and it still needs the key. |
| A snapshot's reader does without | | It makes no fence check, so only the servers can tell it that it has been detached. |
| Its memory is half of what requests in progress shared, if the gateway has 1 GiB | A part of the volumes' memory | That holds the index and the unpacked writes, which every load needs. The smallest gateways keep nothing, and still share what is on its way. |

The price is a channel between the clones of one image on one host: a read's time tells whether another has lately made it.

## What it gains

Twelve clones of an image of 256 MiB were on one gateway with the default memory, which keeps about 100 MiB. `qemu-img bench -d 4 -s 32K` read the same range through each. Each figure is one run on an overloaded machine, so the times are left out.

| | Gets, before and now | MiB read from the servers' disks | CPU-seconds of all nodes |
|---|--:|--:|--:|
| twelve read 32 MiB together | 13,162; **1,055** | 410; 33 | 3.2; 2.3 |
| four read 32 MiB in turn | 4,469; **1,106** | 139; 34 | 1.3; 1.0 |
| twelve read 192 MiB together | 76,406; **8,551** | 2,388; 268 | 19.6; 11.6 |
| four then read those in turn | 26,999; **13,598** | 843; 422 | 11.1; 6.1 |

The roofline is each block once: 1,024 and 6,144 Gets. A range that fits reaches it. With twice the cache's size, readers that drift apart fetch two fifths more. The last row would gain nothing from a cache that evicts the least recently used.
The CPU falls far less than the Gets, since every read still makes its fence check, and is decrypted and sent to its guest.

## Its memory came from the wrong place

Taking half of the shared budget lowered a volume's share of it from 48 MiB to about 16, with the default memory. One write of 20 MiB that waited for room then kept out an overwrite behind it, which needs none.
Two scripts on full disks showed that, by failing to set their case up. So the images now get a quarter of the volumes' memory after all, which is about 50 MiB. The figures above are from before that change, and what the smaller caches and buffers cost was not timed.
