# 4507: A salvaged index is read, but never rebuilt

**This bug is open.** It is what the fix of 4241 leaves, and no further fix was tried.

**Found by** an independent test of the fixes to the salvage, by a model. It played the case of [4241](4241-a-salvage-left-committed-data-unreadable.md) with a trim as the thin commit, so that no data was lost. With all six servers up again and guests that only read, `status` said "rebuilding" for all of the 120 s that were watched, and one more dead server made a volume's old data unreadable. If the thin commit was a snapshot that stayed, `--wait-ok` failed although the guests wrote on.

**The cause** (not proved). Only `read_pages` takes a copy of the pages from one column, and a rebuild still needs m columns.

**The proposed fix.** Have the salvage's commit rewrite the pages that were read from a copy, or let the rebuild use such a copy.

**The test.** There is none in the project.
