# 2201: A close that no commit can hold

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it showed.** A volume never opened again, and the servers accused its correct closer. That took a lying holder that announced 3,072 segments, and filled a log of 64 MiB with entries that each reached four members of six.

**Cause.** A close leaves 1,024 of a commit's 4,096 additions for its own segments. Such a log holds half as much again as a correct one, and a closer without free quota made a segment of each part. The members refused its change as invalid, for ever.

**Fix.** A closer makes its segments so large that they and the noticed ones are at most 3,584. A correct holder counts each unpacked part among its 3,072, so nothing changes for its log. The other option, to skip the entries beyond a bound, was not tried: a mistake in that bound would drop a correct holder's writes.

**Test.** `a_volume_opens_after_a_liar_has_left_many_segments_and_an_overfull_log`. It takes 1.7 GB of memory.

**Cost.** None after a correct holder.
