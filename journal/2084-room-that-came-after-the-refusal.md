# `df` showed room that came after the refusal

**Found by** a run of the end-to-end tests on an overloaded machine, in `usage::df_foretells_when_equal_disks_are_full`.

**How it showed.** "gave up waiting until nothing is left", after 348 MiB had been written.

**Cause.** The test wrote until both volumes were refused, and then waited for `df` to show no room. The manager was moving shards off the fullest servers,
and a move that ends after the refusal makes room. `df` was right: in 3 runs of 80 it showed 9 to 21 MiB after the refusal, and 19 to 30 MiB more could be written.

**Fix.** The test goes on writing while `df` shows room, so it now fails if that room cannot be used. The total must be within the same bounds after every round, the first included.

**Test.** It passed those 80 runs.

**Cost.** None.
