# What the disk and the loop add to a request

## The problem

On an idle machine the main load's p99.9 was 7 ms for reads and 21 for writes, although no write waited for room. [3421](3421-where-a-servers-time-goes.md) blamed the kernel's thread behind each `O_DSYNC` write.
And the six servers take over half of the load's CPU time, which should fall by two fifths.

## The device

A trace of the block layer shows that the VM's disk does one thing at a time, in order, and reports a whole batch at its end. A small read costs it about 13 µs, and each further KiB 0.3 µs, by fio. All six servers share it.
A frame of the journal crosses it two or three times: the write, the inode if its time has changed, and the flush. So we guessed that the tails are bursts of bulk transfers in front of those, with 7 and 21 ms for one crossing and three.

## The counts

One server, for each second of the main load at 5,000, on 8 GiB at a fill of 84:

| | operations | MB |
|---|--:|--:|
| frames of the journal | 1,370 | 22.3 |
| … of which rows; pieces' records; the cleaner's copies of rows; padding and headers | | 18.0; 0.6; 0.35; 3.3 |
| the journal's cleaner reads | 120 | 2.2 |
| guests' reads | 700 | 5.7 |
| background reads | 490 | 23 |
| writes of slots, in the background; for guests | 450; 26 | 35; 1.9 |
| shared syncs of slots | 77 | |
| turns of the loop | 3,650 | |

Padding is 15% of the journal, but under 4% of the disk's bytes. Two thirds are the packs' and the cleanings'. Their writes have a mean of 76 KB, which is about one slot, since parts are freed one by one.

| by the code | system calls | wake-ups, with the kernel's thread | crossings of the device | copies |
|---|--:|--:|--:|--:|
| an Append | 2 waits, a receive, a submission, a send | 4 or 5 | 2 or 3 | socket, decryption, frame |
| a Get | the same | 2 | 1, or 2 side by side | socket, and the encryption |
| a Put | the same, and a futex each way if a worker checks it | 6 to 10 | 2 or 3 for each of two files, [side by side](3580-a-put-waits-for-one-sync.md) | socket, decryption |

Each is the least that a loop with a socket and a disk can do for a lone request.

## The tails

The probe is 0dcf0481, on the branch `lost/server-disk-probe`. On an idle VM, eight variants took turns on one cluster beside a staller, in six windows of 6 s each. The store timed each transfer from its submission until the loop had its result,
which includes the kernel's thread and the scheduler.

**In about half of all windows the disk stalled by itself,** under every variant. A frame's p99 then went from 2 ms to between 5 and 60, and the writes' p99.9 to between 27 ms and 3 s. The table has the other windows, as the median, p99 and p99.9 in ms.

| | windows | a frame | a read of the disk | guests' reads | guests' writes |
|---|--:|--:|--:|--:|--:|
| as it is | 4 | 0.5; 2.2–2.9; 3.3–4.5 | 0.25; 1.4–1.8; 2.0–3.2 | 1.4; 5.0–5.8; 7.0–9.0 | 2.4; 7.2–9.0; 10.6–12.1 |
| one slot of background work in flight | 3 | 0.5; 1.7–1.8; 2.4–2.9 | 0.25; 1.2–1.4; 1.8–2.4 | 1.3; 4.6–5.1; 6.4–8.6 | 2.2; 6.7–7.2; 9.7–11.9 |
| two slots | 3 | 0.5; 2.1–2.4; 2.9–3.6 | 0.3; 1.4–1.8; 1.8–3.4 | 1.4; 4.8–5.7; 6.6–9.5 | 2.4; 7.4–7.6; 10.1–12.1 |
| one frame in flight | 2 | 0.4; 1.8–2.3; 2.6–3.7 | 0.25; 1.3–1.4; 2.0 | 1.4; 5.0–5.2; 7.0–7.3 | 2.4; 7.5–7.9; 10.6–11.2 |
| two slots, and one frame | 2 | 0.4; 1.5–1.6; 2.2–2.3 | 0.2; 1.3; 2.0 | 1.3; 4.9–5.2; 7.0–7.7 | 2.4; 6.7–7.4; 10.5–11.5 |

**The guess was wrong.** A narrow window takes a third off a frame's tail, and nothing that can be told from the noise off a guest's. It doubles the background's waits, and adds a tenth to the turns. One frame in flight saves 22% of the frames, and no CPU time. We kept neither.

**The disk with all its threads is a fifth of a median request, and a third of the tail.** A trace of system calls shows a server answering an Append 0.4 to 0.7 ms after it came. The rest is on the host, where a burst of requests takes several rounds in a row, as when a write of part of a block reads it first.

**The kernel's thread matters only on a core that others use.** With the cluster on the interrupt's core, that thread waited 56 µs for the core in the median and 0.9 ms at p99. Our own threads waited 30 µs and 0.2 to 0.4 ms. With the cluster on other cores, the whole frame has the p99 above.
A thread of our own would be woken three times for each frame, so it wins only on an overloaded machine, and 3421 found little there.

## The CPU

In percent of the six servers' time, by `perf` with kernel stacks: submitting transfers 13, sleeping and waking 12, sending 11, receiving 4, handing over to threads 3. About half is outside the kernel, where hashes, AES, CRC and signatures are a fifth, and nothing else has over 3% of the whole.

To see what turns cost, 4f0085d8 on the same branch lets only the disk wake the loop while a frame is in flight. Three servers of one cluster had that, and three had not.

| | without | with |
|---|--:|--:|
| a loop's sleeps in one run; with the sides changed | 13,600–14,000; 13,300–13,400 | 9,600–9,800; 9,100–9,200 |
| its CPU time, ms | 1,558–1,574; 1,496–1,504 | 1,492–1,505; 1,424–1,447 |
| all six, in turns: the cluster's µs an I/O | 632; 597; 608 | 615; 576; 554 |
| … the reads' median, µs | 1,055; 969; 941 | 1,248; 1,076; 957 |

**Three tenths fewer sleeps save 4% of a loop's time,** and make reads wait for writes. It is not kept. By that measure a loop with no sleeps at all would save 14%, and without its allocator 6% more.
So no tuning of the server gives two fifths. Its time follows the requests and their bytes, and two thirds of the bytes are the packs' and the cleanings'.

## Not tried

- **One flush for the journal and the slots.** Linux has no call that syncs two files, and the block layer already merges flushes that wait together. To rely on one file's flush for another would depend on the file system.
- **Saving the inode's write.** It happens only on an ext4 without a journal, as on this VM.
