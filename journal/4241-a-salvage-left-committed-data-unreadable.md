# 4241: A salvage left committed data unreadable

**Found by** CI in [3540](3540-a-salvage-cannot-do-without-the-index.md), and shown again by an independent test of suspected losses, by a model.

**How it showed.** One server was down during a commit of 4 KiB, and two others then lost their disks. After a salvage two of six volumes never opened, though four servers had their old data.

**Cause.** The commit's top page had three columns left, and the page before it was freed.

| option | verdict |
|---|---|
| Keep the last index that all n servers have | Not built. The record would need a second root, which is a new format. Going back to it would also drop later commits that m servers do have, which P411 forbids as well. |
| Decode with the zeros that pad a short segment | Not built. Three surviving columns may all be padding. |
| Store the pages several times over only while a server is down | Not built. The holder learns of a missing receipt only after it has sealed them. |
| **Put a copy of the pages into each data column, if they fit one** | Built. |

**The fix.** A segment takes a whole slot however short it is, so the copies take no space. Any 3f missing columns leave a data column, since m ≥ 4f. No format changes: the first copy lies where the pages always did, and 0.3.0 reads that.
Nothing marks such a segment, and a lying holder may fill the columns as it likes. So a reader takes a copy only if m of them seal to the segment's descriptor, and all readers still agree.

**The cost.** None for pages of up to 4 KiB, which took a row anyway. A commit of b blocks of pages sends b rows in place of b/m: at most 384 KiB at 4+2, and 1,280 KiB at 16+4. A page that cannot be read is asked for in up to m more ways before each retry.

**What is left.** A commit with over 64 KiB of pages is stored as before. Copies of those need slots, which the charge of a volume does not have, and that charge follows from the record alone. Old blocks that the cleaner moves while a server is down have the same three columns.
A member does not rebuild its column from a copy, so the health stays bad until later commits have dropped that part, as it does for the commit's own lost data.

Two of the three scripts that 3540 had eased write before the server dies again. The third demands the health `ok`, which that write's own lost segment would spoil.

**Tests.** `old_data_is_read_though_only_three_servers_have_the_newest_index`, with the mutant `repeats_no_pages`. `old_data_is_read_though_only_three_servers_have_a_large_commits_index` is expected to fail.
