# 2400: A search of lost managers

`lost_managers.rs` in the manager's `tests/decisions` plays random histories on the real manager, members and holders. Between a copy of the state and the return to it, disks, servers, keys and addresses change, and deletions succeed or fail.
The manager returns on any earlier copy, as a back-up, a copy or a snapshot. Its clock may be slow, a group late, or two disks unmounted. Requests of dead stewards and reports of dead servers arrive afterwards.

Each seed has only some of these troubles, so that a frequent failure does not hide a rare one. It was written after the bugs were known, and before their fixes. At 2fc229a3, 82 of the seeds 0 to 149 failed:

| seeds | failure | the bug that it matches |
|---|---|---|
| 52 | A stall, with a slow clock | 2338 |
| 10 | A volume is destroyed | 2301 |
| 7 | The recovery does not end | 2337, in those with new keys |
| 5 | Two records of a volume under one revision | 2012 or 2303 |
| 3 | A deleted volume is back | 2303 |
| 2 | Two groups or two servers with one id | 2300 |
| 3 | Other failures, which were not traced | |

No failure was traced to 2011. The search cannot find 2304, since it uses no name twice.

**Wrong guess.** That random steps would soon give out a group's id again. The first 150 seeds did not, since any other change since the copy begins a recovery. It took a step that copies, creates and goes back at once.
