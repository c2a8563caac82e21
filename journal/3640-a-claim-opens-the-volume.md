# A claim opens the volume

## The problem

When a fleet's hosts lose power, every volume must be opened again, and its log closed. With 48 servers and 3,200 volumes that took about 9 s on a quiet machine, where the target is 7, and at the full counts [484 s](3161-where-a-fleets-time-goes.md).

Each volume cost three records: one that voids the dead process's claim, one that opens the volume and fences its log, and the close's commit.
We expected the manager's loop to be the limit. In a profile on 12 cores it was half idle, and took 2.5 of the 33 ms of CPU that a volume cost. The servers took 21, and the hosts 8.
A record is dear everywhere: the log stores its proposal, every server of the volume checks, stores and reports it, and the host's watch returns and has it fetched once more. So the records were the thing to remove.

## The options

| option | what became of it |
|---|---|
| The claim makes no record, and the opening's record voids the predecessor | Not built. No message changes. But the manager would have to hold back a change that it otherwise makes before any petition, with a timer for an opening that never comes. |
| One petition finds, claims and opens all of a host's volumes | Not built. It saves calls, which were under a tenth of the work, and no further record. Each volume's record waits for its own log, so the answer would wait for the slowest. |
| **`ClaimAndOpen`: the claim's record also opens the volume** | Built. It saves a record, a call, and a round of the watch. |
| A closer reads before its commit, if q members list no entry | Not built. See below. |

The new petition names no generation. The claim's number does that job: only the copy that makes the claim opens, so a late one deposes nobody (mutant `late_claim_opens`).
If the opening would have to wait, the claim is recorded alone, and the holder asks as before.

A volume that was released has a log without room, which can be read beside 2f dead servers. An opening would end that, so there the holder still claims first, and opens once quorums have answered.

## Why no closer reads early

It would need a new check at the members, that 2f+1 of them have no later record or proposal, since they refuse to confirm a fenced log. A model found that the obvious check reads stale data.
It saves no work, since the commit is still made, and the machines are short of throughput and not of one volume's round trips. And it serves only volumes with no write since their last commit, whose guests have least to wait for.

## What it gains

The builds before and after took turns on a machine of 32 cores that ran nothing else: 48 servers in 12 racks, 400 hosts, 3,200 volumes, 4+2, stores in memory. Everything was killed under load, and started again 5 s later.

| three runs | 0eda88a1 | with this |
|---|--:|--:|
| every volume has answered a read within, s | 9.5; 9.4; 9.6 | 7.5; 7.8; 8.2 |
| the manager's loop, ms for each volume | 2.42; 2.48; 2.50 | 1.88; 1.96; 2.08 |
| the servers; the hosts, medians | 26.7; 9.1 | 23.2; 8.0 |

That still misses 7 s. With cores to spare, the loop is 90% busy from the second second on, so our first guess was right after all, and the profile on 12 cores had only shown a loop that waited for a core.
