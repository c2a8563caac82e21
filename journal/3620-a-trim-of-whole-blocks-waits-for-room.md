# A trim of whole blocks waits for room, and does not fail

## The problem

On full disks a guest's trim still failed in [two cases](3360-one-rule-says-who-may-be-refused-room.md#what-is-left): if it covered a part of a block that a snapshot keeps, and in a clone that had got no room for its own index.
QEMU then paused the guest, which was running `fstrim` to make room.

## The options

In both cases the trim frees nothing, and to make it read as zeros takes space that nobody has been charged for.

| option | verdict |
|---|---|
| Charge for it beforehand | Every kept block may be trimmed in part, so a snapshot would be charged its whole size. A clone's scattered trims can grow its index to 24 bytes for each inherited block, which is reserved four times: 2.3% of the image for each clone. |
| Refuse a clone on full disks | That reserves the present index, and helps only until the trims have scattered it. |
| Lend from the closers' reserve | A few clones would use it up, and no volume could then change hands. |
| A mask of zeroed sectors in the index | It changes the index, the log and every reader, and does nothing for the clone. |
| The trim leaves what only new space could zero, and succeeds | NBD allows that, and it was built (5f2a4645, on the branch `lost/space-advisory-trim`). But we have promised that an acknowledged trim zeroes its range, and a program that relies on that would get a wrong answer. |
| **A trim of whole blocks waits until there is room** | Chosen. The guest is not paused, and its other requests overtake the trim. |

A trim of a part of a kept block is a write of that block, and is still refused as one.

**Test.** `a_clones_trim_waits_for_room_and_does_not_fail`.

## Torture on full disks

Torture's disks had never filled, so loans, recalls and refusals had not met its liars. With `--full-disks` one more client fills and empties them, and takes snapshots of all volumes.
It knows which of its own writes need room, and so can demand that the others succeed. A snapshot's contents go into the history as reads that began before it was asked for, so the same checker judges them.
