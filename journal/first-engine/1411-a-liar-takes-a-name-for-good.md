# 1411. N1411: after a lost manager, one liar can take a volume's name for good

**Open.** It is a cost of [N1220's rule](1220-a-name-waits-for-its-last-volume.md), and had no test. It loses no data, and stops no read or write. No numbered promise covers it, but one liar within the bound makes a command fail for good.

**How it shows.** A manager makes a volume on new groups, and is lost when only a liar has those records. The liar shows the next manager the volume's record, and not those of its groups.
That manager keeps the record as an orphan, and needs `resume --force`. From then on it gives that name to no volume, even after the liar has been removed. Other names work.

**Cause.** A name is free only once its last volume's groups have confirmed that it is. Nobody knows an orphan's groups, and nothing removes an orphan.

**Test.** `a_name_is_free_once_the_liar_that_showed_its_orphan_is_removed` is expected to fail.

**Not built.** The manager could ignore an orphan. But it cannot tell this one from a volume in use whose servers are away, and that name could then come to mean the wrong volume. A command by which the admin gives an orphan up would cure it.
