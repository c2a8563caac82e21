# A probe of two bytes, and a trim that still fails

## The problem

Overlapping writes on several TCP connections [waited 45 to 50 ms](3703-the-benchmark-after-the-pace-and-the-one-sync.md#leads). Such a write waits until its client's host has acknowledged a probe,
which is the first byte of the next reply. Both ends already turn Nagle's rule off, so we suspected a delayed acknowledgement.

Two connections wrote one block in turn, 60 times, on a busy machine. The median was 49 ms. It was 2.5 ms when the client set `TCP_QUICKACK` after each request, and 3.5 ms when the blocks differed.
So the client's kernel holds its acknowledgement for 40 ms, in the hope of a request to carry it, and the gateway looks only every 10 ms by then.

## The options

| option | verdict |
|---|---|
| Ask clients to set `TCP_QUICKACK` | Neither QEMU nor the kernel's client has such a setting, and it does not last. |
| A keep-alive, which is answered at once | TCP sends none while data is unacknowledged, and a host answers it for a closed socket too. |
| Two bytes for every probe | Linux acknowledges at once when its program has read two small packets. But a reply has only five to seven bytes that are known ahead, so this would halve the probes that a stalled connection can make. |
| **A further byte follows an unanswered probe, until two are ahead** | Chosen. It costs a stalled connection two probes at most, and the usual case, of one probe for each reply, is quick. |

**The same writes now take 4.7 ms in the median.** What counts as proof is unchanged.

**Test.** `a_second_byte_follows_a_probe_that_has_no_answer`.

## A trim of a part of a kept block

On full disks that [still fails with ENOSPC](3620-a-trim-of-whole-blocks-waits-for-room.md). We looked for a small cure, and changed nothing.

- It could wait without a limit, as a trim of whole blocks does. But `fstrim` makes one request after another, so it would never come to the whole blocks that make room. The error at least says what is wrong.
- It could succeed where the rest of the block is zeros. That is a rare case, and leaves the promise as it is.
- To succeed in all cases it must store the block's other bytes anew, or a mask of sectors. The first is the space that is lacking, and the second changes the index and the log.
