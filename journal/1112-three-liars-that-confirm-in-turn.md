# 1112. N1112: at 8+4, three liars that confirm restarts in turn hide three commits

**Open.** It is what was left of [N1010](1010-two-liars-that-confirm-in-turn.md). `nor_do_three_commits_that_were_hidden_in_turn` is expected to fail.

**How it showed.** In N1010's story, with servers 0 to 2 as those that have committed the dead write B. During each of four recoveries from an old disk, each of the three lies in turn while the other two are cut off. All are then correct again.
A close does not hear server 3, and 4 and 5 hide B. The holder reads the old value, and two later liars finish B. Seven servers lie in all, and at most two are faulty at any moment.

**Cause.** The closer allows for at most f doubtful servers. So B has eight pieces: three at members that have committed it and do not list it, one unheard, two hidden and two at later liars.

**Considered, and not built.** The closer could count every doubtful server. But after a power cut all members are doubtful, so no volume could be opened until they had compared their disks. And a few commits that nobody can finish would stop closes for good.
