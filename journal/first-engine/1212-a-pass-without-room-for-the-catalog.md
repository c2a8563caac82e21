# 1212. N1212: ten losses stopped all writers on a file system without room

N1212 came with [N1210's fix](1210-losses-that-were-found-one-by-one.md), and went when that was undone. The cure below went with it. In the second fix of N1210 the pass begins in any case, but writes no new catalog without that room. Both tests now pass.

**How it showed.** Another program had filled the fake file system of a store whose table took 7 MB. Then reads found twelve rotten slots. Before N1210's fix, thirty rounds of overwrites went on in the ballast's space.
With it, not even the first round ended. A table of 1.8 MB still had room.

**The cause.** A pass ends with a new edition of the catalog. The file system refused that, and a refused checkpoint frees no frame. This is the stall of [N1163](1162-a-ballast-that-is-too-small.md), which the losses brought on at once.

**The cure.** Losses began a pass only while the file system, as it was last measured, had room for all that the catalog may grow to.

**Its cost.** N1210 stayed open on a file system without that room. Make room there before you order a scrub. An ordered pass that ends there still runs into N1163.

**The tests.** `rot_does_not_stop_overwrites_on_a_file_system_that_another_program_has_filled` failed without this cure. `losses_end_soon_on_a_file_system_that_another_program_has_filled` was expected to fail. None of this was tried with real processes.
