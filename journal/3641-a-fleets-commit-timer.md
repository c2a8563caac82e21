# A fleet's timer of commits

## The problem

A holder commits a minute after a write at the latest. With 40,000 volumes that are all written to, the timer alone makes 667 commits a second, which was [all that the manager managed](1911-the-full-counts-and-the-full-rate.md) on the machines at hand.
Nothing that a close needs rests on it: the log's quota, and the limits on uncommitted segments, bound a close.

## The options

| option | what became of it |
|---|---|
| Ten minutes for everybody | Not built. Until a commit, servers that lie in turn count together, a reader needs a manager, `volume du` is out of date, and a salvage can lose the writes. A cluster of a hundred volumes would pay all that for nothing. |
| A setting of the gateway | Not built. The default would be wrong for one size or the other. |
| The manager goes by its own load | Not built. The load comes in bursts, and a promise should not depend on it. |
| **The manager goes by its number of volumes** | Built. The timer is a second for each 100 volumes, from one minute to ten. The credentials say how much longer than a minute it is. |

A volume with a reader or a standby keeps the minute, and still commits a second after its last write (mutant `delays_commits_for_readers`). The manager already tells the holder when one is attached.

After a power cut all timers start within seconds of each other. So each volume has a delay of its own, by its id, in the upper half of the range.

## What it gains

Nothing up to 6,000 volumes, by design. For 40,000 the timers are 230 to 400 s, which by calculation is 127 commits a second in place of 667.

**The price** is the list in the first row, for clusters of over 6,000 volumes. A busy holder also hears of a server's return later, so more of the [commits that end an exposure](3320-a-restart-retires-nothing.md) have to be demanded.
