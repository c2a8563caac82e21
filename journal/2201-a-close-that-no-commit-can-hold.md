# 2201: A close that no commit can hold

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it shows.** A volume never opens again, and the servers accuse its correct closer. That takes a lying holder that announces 3,072 segments, and fills a log of 64 MiB with entries that each reach four members of six.

**Cause.** A close leaves 1,024 of a commit's 4,096 additions for its own segments. Such a log holds half as much again as a correct one, and a closer without free quota makes a segment of each part. The members refuse its change as invalid, for ever.

**Open.** An untried fix is to count the closer's own segments in its bound, or apply no more entries than a correct holder's log can hold.

**Test.** `a_volume_opens_after_a_liar_has_left_many_segments_and_an_overfull_log`, expected to fail. It passes if each entry goes to all six. It takes 1.7 GB of memory.
