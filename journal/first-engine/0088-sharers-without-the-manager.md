# When sharers wait for the manager

## The problem

An hour of torture at 2ed0df5 stopped in round 237 (`lie-invent, client-largest-stamp, manager-cut`), after 3.8 million calls and with no
wrong answer. One client of the shared volume made no progress for 120 s while the manager was cut off.

We guessed that the steward had begun a close, and that the cut came before the sharers had their new grants. **That was wrong:** the
manager's log has no close in that round before the cut, and all the other sharers went on. The liar had used up the stamps of one block, just
before the cut. A write to such a block asks the manager for a new generation, and the manager began one a minute later, with nobody able to hear it.

The protocol is designed that way, but the README promised without this exception that attached volumes work while no manager runs.

## The options

| option | verdict |
|---|---|
| Members refuse a stamp that is far ahead of their clocks. | Writes would then depend on clocks, which they do not now. |
| Members refuse a stamp that is far above the block's last one. | This would remove the wait. But a member that has missed writes would refuse correct ones, so it needs a proof of the last stamp in each Prepare. It has not been tried. |
| State the limit, and have the test excuse only that. | Chosen. The wait needs a lying writer of the same volume, who could as well overwrite the block. |

## The check

The old check skipped every volume in rounds with `client-deposed` or `client-false-quick`, and none in other rounds. It could also fail in the
way that we had guessed. The steward collects abandoned writes whenever servers report them, also after a mere crash, and began 25 closes in those 237 rounds.
And used-up stamps last until the next generation, which may come rounds later.

Now the three exclusive volumes must work without the manager in all of those rounds. The shared volume must too, unless the manager's log shows a
close since the sharers last proved that they had grants, or a liar has used up stamps since the last close. In the second case the check excuses all the clients of that
volume, although only writes to one block need wait. The faults, the load and the limits are unchanged. A round in which a close began now ends only once the sharers have made a call after it.

## Other ways to fail by chance

Five runs of 300 s with little but faults of the manager beside the others held every promise. They had 81 faults of the manager, of which 8 were
excused by a close and 6 by used-up stamps. Those in rounds with a newcomer are not checked, as before.

- **Ports.** Two runs could not start on a machine whose range for outgoing connections begins at 16384, since one of those had taken the gateway's port. The
  gateways' ports now lie below 16000. The relays could have taken a later server's port in the same way, and now have a range of their own.
- **The [wait after a crash](0101-a-quick-write-was-destroyed.md).** Torture does not excuse it, although `storm-kill-everything` beside `lie-silent` could
  cause it. We tried 124 such rounds, most with that lie, at up to 5,000 calls a second on each connection, and none stalled. So the check stays as strict as it is.
  If a run ever stalls "with only f servers faulty", look for "needs its peers' word" in its `status.txt`.
