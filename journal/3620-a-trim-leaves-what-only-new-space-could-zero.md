# A guest's trim leaves what only new space could zero

## The problem

On full disks a guest's trim still failed in [two cases](3360-one-rule-says-who-may-be-refused-room.md#what-is-left): if it covered a part of a block that a snapshot keeps, and in a clone that had got no room for its own index.
The gateway first let it wait for 20 s, and QEMU then paused the guest, which was running `fstrim` to make room.

## The options

In both cases the trim frees nothing, and to make it read as zeros takes space that nobody has been charged for.

| option | verdict |
|---|---|
| Charge for it beforehand | Every kept block may be trimmed in part, so a snapshot would be charged its whole size. A clone's scattered trims can grow its index to 24 bytes for each inherited block, which is reserved four times: 2.3% of the image for each clone. |
| Refuse a clone on full disks | That reserves the present index, and helps only until the trims have scattered it. |
| A mask of zeroed sectors in the index | It changes the index, the log and every reader, and does nothing for the clone. |
| Let the trim wait until there is room | A hang is no better than an error. |
| **The trim does what needs no space, leaves the rest, and succeeds** | Chosen. NBD says that a client may assume nothing about trimmed bytes, and a sharer's trim already leaves parts of sectors. |

The price is an exception to P47. It is as narrow as we could make it: only for `NBD_CMD_TRIM`, and only after the holder and the manager have both found no room. A request to write zeros, and the library's `trim`, still zero or fail.
The gateway alone knows the rule. A trim whose client was taken for gone has not had its answer about room, and ends as before.

**Test.** `a_guests_trim_succeeds_where_zeros_would_take_room`, and `torture --full-disks`, in which no guest's trim may fail, and the whole blocks of each must read as zeros.

## Torture on full disks

Torture's disks had never filled, so loans, recalls and refusals had not met its liars. With `--full-disks` one more client fills and empties them, and takes snapshots of all volumes.
It knows which of its own writes need room, and so can demand that the others succeed. A snapshot's contents go into the history as reads that began before it was asked for, so the same checker judges them.
