# A short cut can shut a sharer out

`stonework-lab torture --duration 70 --seed 3220 --rate 300` failed in an independent test, by a model. A gateway had been
cut off from most servers for 1.8 s, and then hung up on its sharers. No write was lost.

The log gave no reason. A script then showed one way to get there: the gateway is paused with an entry on its way, a reader
has the log closed, another sharer overwrites the block and then one of its sectors, and the log is closed again. The
[announcing writer](3020-a-shared-write-announces-itself.md) cannot tell from the stamps whether its entry was kept, and
fails with `InDoubt`. The design accepts that, and calls it rare. Torture mixes sizes on hot blocks and closes logs
often, so it met the case in 2 of the 4 runs with that seed, and failed in none of 9 with others. Its checker had no such excuse.

The gateway now logs that the outcome is unknown. Torture excuses only the connections that were open on that volume
and gateway within half a second of such a line. A library client may get `InDoubt` for a write of several sectors, which
then counts as unanswered.

The better cure would keep enough of each close for a writer to learn its entry's fate. That was not tried.
