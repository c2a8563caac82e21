# The simulator runs the real store

## The problem

The simulator's servers had `storage::Memory`, a model of the store's contract. The store had crash tests of its own, against that contract. Nothing showed that a member is right
on the real store: that its reads may take time and end in any order, that a power cut tears pages, and that rot is found late or never.

## The options

- **The real store in every run.** It cannot lose its rows and keep its pieces, since one journal has both, and the stories of admission need just that. It also costs about
  twice as much: 39 ms of CPU for a seed of sole mode against 21 ms, over 600 and 3,000 seeds on a busy machine. CI would have to play half the seeds.
- **The real store in some runs.** One seed in eight has it, and any story that asks for it. This was built.

The store runs on the fake device of its own tests, with chunks of 16 pages, so that the journal wraps and its cleaner works within a run. Its only source of chance was the scrub's
samples, which now follow from a seed.

## What came of it

900 seeds, all on real stores, broke no promise. I had expected the first to fail, on some wake-up that only the server's loop provides. The mutant `journal_unsynced`, which opens the
journal without `O_DSYNC`, shows that a story would notice a store that forgets.

The device does not fill up or fail here. The store's own tests do that, and the server's loop, which handles such faults, is still outside the simulator.
