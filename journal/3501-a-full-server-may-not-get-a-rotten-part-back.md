# A full server may not get a rotten part back

**Fixed** in [3541](3541-a-restart-spent-a-full-servers-last-room.md). An independent test, by a model, found this with `lab/promises/strict.py --parts full --only forgetful`.

The groups have written past a small server, so it lacks parts that it never had. It restarts on a rotten disk, and is scrubbed. It should then rebuild the damaged parts, for which it keeps their slots.
In one run it still lacked one of its 216 sampled pieces after 150 s. No read was wrong, and all ended once the other servers answered. But that segment has one column fewer than it had, until the server gets room.

With a patience of 12 s in place of 150, the step failed in 2 of 16 runs of 52a551d7, and in none of 14 with the crew, the loans and the changes of seats. So it is older than those.
In one of the two the server had as many samples as before, but six were others. In the other it had nine more than before. So parts that it never had take slots after the restart. The gateway's cleaner did not run in those passing runs in which it was counted.

The cause is not known, so there is no deterministic test. Reading the code gives two guesses, neither of them tried:

- A disk counts as overflowing only once the member has told the store what it has promised. After a restart, rebuilds may begin before that.
- `has_room_for` lets any rebuild of a segment with a damaged part pass. Until reconciliation has looked at that segment again, `lack` names the parts that it never had.
