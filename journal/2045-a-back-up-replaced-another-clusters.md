# 2045: A back-up replaced another cluster's

**Found** by an independent test of the upgrade, by a model. The old and the new cluster ran the same daily command, and each day one back-up was lost, with its manager's key.

**Cause.** Any file that began like a back-up was replaced.

**Fix.** Only a file with the same format and key is. A new file is made without replacing one, since two daily commands may run at once. It costs nothing but a second draft when the file exists.

**Test:** `a_back_up_replaces_only_its_own_clusters`.
