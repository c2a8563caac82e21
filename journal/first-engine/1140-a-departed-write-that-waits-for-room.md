# 1140. N1140: a departed client's write that waits for room held up the next connection

**Fixed.** It cost time, and no data. It broke P35, by which reads go on while the disks are full.

**How it showed.** The audit's `abuse` fills the disks, ends the writer whose last write has waited for 20 s, and then has 20 s to read everything on a new connection. That limit ran out in the check at `b7eeade`.
This wait was found in the search for the cause. The logs do not show how much of those 20 s it took.

A client sent a write of new blocks to full disks, and 2 s later a new connection read another block:

| `wait_for_room_seconds` | the writer stays connected | the writer has hung up |
|--:|--:|--:|
| 20 | 0.1 to 0.2 s | 18 to 19 s |
| 35 | 0.1 s | 33 to 34 s |

**Cause.** A connection's first request claims the whole volume, and so waits for every write of a client that has gone, which P45 promises. A write that waited for room was tried again until its time was over, though nobody awaited its reply.
By the code, the new connection's trims waited too, which could have made that room.

**Fix.** A write or a trim is *unwanted* if a connection waits for its client, and that client has gone. At each refusal the disk tells the gateway that the request waits for room. If it is unwanted, the gateway answers that it shall
wait no longer, and each of its parts then ends at its next refusal, in the same way as when its wait has run out. No attempt is cut short, and the write keeps its claim until it has ended. So the rule behind P45 is as it was.

| the old client | while no connection waits for it | once one does |
|---|---|---|
| is still there | Its write waits for room. | Its write waits for room, and the other connection goes on. |
| has hung up | Its write waits for room. | Its write fails. |
| has sent `NBD_CMD_DISC`, has closed its sending side, and listens | Its write waits for room. | It gets ENOSPC. |
| is on a host that has left a probe unanswered for 10 s | Its write waits for room. | Its write fails, and it is hung up on. |
| is behind a proxy, with `behind_proxy`, and its connection is not the newest | Its write waits for room. | Its write fails, and it is hung up on. |

In the last two rows the client may still be there. ENOSPC would pause its guest, whereas after a hang-up it sends the write again.

Writes of several connections can share a call. A merged write is parted at its first refusal, as before. Partial writes that share a read-modify-write are now parted too, so that only the unwanted ones fail.

**What it costs.** A client that has closed its sending side may get ENOSPC before `wait_for_room_seconds` are over. One whose host answers again just after its write has become unwanted is hung up on ([N1141](1141-a-client-that-answers-again.md)). On full disks, a TCP client that takes
nothing for 10 s while another connection waits for it can lose its connection. The new connection still waits for up to two attempts of each write, which are half a second apart. No format or message has changed.

**Tests.** `lab/reproducers/hang_up_on_full_disks.py` failed before the fix and passes now, also with `half-closed`. It then makes room, and checks that nothing of the old write lands late.

- In the gateway: `a_write_is_unwanted_once_its_client_has_gone_and_is_awaited_and_holds_up_until_it_ends`, `a_write_is_unwanted_while_its_host_leaves_a_probe_unanswered_for_long` and
  `behind_a_proxy_an_older_connection_is_hung_up_on_rather_than_refused_early`. No test has a real host that dies.
- In the simulator: `a_write_that_has_stopped_waiting_for_room_fails_and_never_takes_effect` and `a_write_that_stops_waiting_for_room_leaves_its_neighbour_waiting`.

**The audit's `abuse`** passes with its limits unchanged and the seed 1745995629, with which it had failed at `6c49e3d`. Its reads of the full disks took 4 and 5 s in two runs. The build before the fix also passed one run of that story, in which they took 8 s.
So these runs do not prove that this bug caused the story's failures.
