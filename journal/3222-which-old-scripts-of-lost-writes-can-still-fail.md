# Which old scripts of lost writes can still fail

Sharing was rewritten, and its old scripts pass. That says little if they no longer reach their faults. So an independent
test, by a model, played 56 cases against a build in which nobody is shut out, a write is stored for a client that has
gone, and members keep no announcement.

Of those, 36 failed, as they should. Two are about other rules, and the rest passed for these reasons.

| scripts | why they passed |
|---|---|
| Writes that wait for room | A sharer gets no ENOSPC, and that rule was still on. |
| Hosts that are powered off | They now fence by `volume detach`, which hides every other rule. |
| A write that waits for its rate limit | The limit now delays only the reply. |
| A paused gateway, and a write on three members | All nodes share one clock, so the survivor's number is higher anyway. |

Two were worth mending. In the script of the paused gateway, the survivor now reads half of the volumes first. That
has the log closed, so the dead guest's write would take a new number. Without the check for a live client, it lost the
write on 6 of 8 volumes.

The script of the entry in a cut link had a variant on a Unix socket, with no detach, which no list played. It lost 12 of
12 writes without that check. It lost 8 of 12 without announcements, once the dead guest's host had a clock that was
an hour ahead. It is now in `finds/fixed.txt`.

Both hold on the real build, also with that clock. No script sets a clock, so only the simulator checks that a write goes
above a dead writer's higher number.
