# A stuck volume waits for the watch

## The problem

A volume whose request had lasted a second asked the manager for news, and then all its servers, every second. After a power cut every volume is stuck. An earlier count found 45 such requests to servers for each volume of a fleet of 48 servers, and 272 when the fleet was doubled:
the questions prolong the wait that causes them. They also make each host dial all its servers. The host's watch brings the same news for all its volumes in one call.

## The options

| option | what became of it |
|---|---|
| Each volume asks every 15 s and not every second | An earlier probe. At 40,000 volumes that is still 2,700 calls a second to a manager that is answering the watches. A sharer that is cut off from the manager would pause for 15 s at every close. |
| One volume asks for its whole host, and any answer counts as contact | Not built. With a broken watch the same volume would always ask, and the others never. |
| No volume ever asks | Not built. See the wrong guess below. |
| **A volume asks only with a reason** | Built. The reasons are that a server has shown it a later record, that the watch has been silent for 15 s, or that it has been stuck for a minute. |

The first reason keeps a cut-off sharer as quick as before. The 15 s count from the watch's last answer and not from the stall, so a host that lost its manager long ago asks after a second. The pauses then double.

Servers that are down were all probed in one moment, every 15 s. They are now probed in turn, each as often as before. Its gain was not measured by itself.

## A wrong guess

That the watch already brought all news. Every existing test passed without the refreshes, since those tests allow ten minutes. But a host's closer that waits for two dead members did not hear that an admin had given them up: the record changes, and the hash of its news did not.
It would have waited for the minute's backstop. The hash now has the lost members, and the log of a volume without a user. The backstop stays for the next such omission.

## What it gains

Counted with no clock: eight stuck volumes beside a manager made 400 calls to it in 50 s, and now make none.

On real processes, with the method of [3120](3120-logs-are-retired-a-few-at-a-time.md) and `--near` in both builds, the manager and all servers were killed for 5 s. Each figure is one run.

| for each volume | df0ac033 | now |
|---|--:|--:|
| dials during the cut, which only this change affects | 47 | 28 |
| new connections after it | 6.2 | 4.4 |
| the hosts' CPU after it, ms | 34 | 28 |
| the last call of over a second ends within, with the window of 3120 too | 4.9 s | 1.7 s |

When the hosts lose power too, nothing is gained: 9.1 s before and 9.5 s now, until every volume has answered. That time is the manager's three records for each volume.

## The price, and what remains

Without a manager, a host whose servers have been replaced finds their successors up to 15 s after it lost the manager, where it took 2 s.

The back-off of dials and of resent requests is unchanged. A dial's pause stops growing at 0.5 s, or 40 ms for each absent server, however long the failed attempt took. A link that has been silent for 6 s is dialled anew and all its requests are sent again,
and that time doubles only while the new links receive nothing. By the code, both can keep [a saturated network](3161-where-a-fleets-time-goes.md) saturated. Neither was tested on one.
