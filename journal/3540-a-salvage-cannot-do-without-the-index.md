# A salvage cannot do without the index

**Found by** CI. `a_salvage_on_seven_servers_hides_committed_data.py` failed once, and then in 8 of 20 plays side by side.

**How it showed.** After the salvage, with all servers up, no block of the volume could be read. The status said that s0, s1 and s5 lacked data of one group.

**Wrong guesses.** That [2141](2141-a-salvage-on-seven-servers-hid-committed-data.md) was open again, and that the cleaner had moved old data while s5 was down. But the salvage did leave the lost write out, and the gateway had copied no block.

**Cause.** The set-up wrote 4 KiB to get a holder, and then killed s5. If that write was still in the log, the commit that gave s5's seat away stored it, and with it the index's only page, on five servers.
The script then wiped two of those. Three columns of 4+2 were gone, which is beyond the code. A short segment can still be read if the one column that has its bytes survives, so the outcome depended on the group that the page fell to.

| build | set-up | plays in which the old data could not be read |
|---|---|--:|
| df0ac033 | as it was | 0 of 10, and the 4 KiB in all 10 |
| df0ac033 | s3 and s4 are wiped | 2 of 2 |
| 0eda88a1 | the 4 KiB are written after s5's death | 4 of 10 |
| 0eda88a1 | they are committed before it | 0 of 22 |

So the script had always lost that page's segment, and had passed by its fixed placement. With [loans](3361-spare-space-is-lent-by-copies.md) the quotas differ from play to play, and so does the roomiest group.

| option | verdict |
|---|---|
| Keep the last index that all n servers have, for a salvage to go back to | Not built. It pins every part of that commit for as long as one server is down, to survive a loss that no promise covers. |
| Store a short index so that any column has it | Not built. It helps only volumes whose changed pages fit in one block. |
| Say so in OPERATING, and mend the set-up | Chosen. |

**The scripts.** This one and two like it no longer write before s5 dies. A holder may now commit at any time, which would put their overwrite beyond a salvage too, so they make it while no manager runs.
This one also demands that the health ends as `ok`. A segment with three columns then fails it in whichever group it lies.
