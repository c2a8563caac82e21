# 2686: A repeated upgrade does not wait for its copy's name

**Found by** an independent test of the operator's tools, by a model, by reading.

**How it showed.** One run renamed its copy, and failed since too few servers had confirmed that. The next said `already-copied` at once, though a loss of the manager would have brought back the name `unfinished-…`.

**Cause.** Only the run that renamed waited.

**Fix.** Each run does.

**Test.** `a_copy_whose_name_the_servers_lack_is_not_finished_yet`.
