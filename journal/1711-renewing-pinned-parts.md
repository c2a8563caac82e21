# Renewing pinned parts

## The problem

Copying out of a pinned part frees nothing, so the cleaner left those alone, and a week of snapshots looked fine: 1.36 times the data, against an ideal of 1.35.
But when the oldest snapshot goes each day, the newest pins every old part, and a part stays until the last of its 64 blocks is overwritten. Under random writes that takes 4.7 times the data.

## The options

A volume of 256 MiB at 4+2, filled, behind a gateway on real processes. Each day the snapshot of a week ago is deleted, one is taken, and the guest writes until 5% of the blocks have changed.
*Random* writes 4 KiB anywhere. *Mix* writes 4, 16, 64, 256 and 1,024 KiB in the ratio 55:20:17:6:2, four fifths of it to 1% of the volume, and so 24% of the size each day.
The figures are the parts of the last commit and the pins over the data, from one run each.

| a pinned part is copied when at most this much is live | random, day 7 | peak | day 100 | mix, day 7 | peak | day 100 |
|---|--:|--:|--:|--:|--:|--:|
| never | 1.37 | 5.09 | 5.09 | 1.46 | 3.06 | 3.06 |
| 1/4 | 1.37 | 2.60 | 2.35 | 1.50 | 2.17 | 2.12 |
| 3/8 | 1.37 | 2.42 | 2.16 | 1.52 | 2.00 | 1.94 |
| **1/2** | 1.37 | 2.34 | 2.06 | 1.54 | 1.89 | 1.84 |

At 1 GiB and without copying, day 7 had 1.36 and 1.49. For random writes, a part that is copied at the fraction u lives ln(1/u)/0.05 + 7 days, and parts are written at 0.05/(1−u) a day. That gives 2.09 at a half, and hardly less above.

## The choice

A half. A renewal is due when a sixteenth of the data has changed, which the root counts. It runs in the batches of a flattening, and only wishes for its room, so it does not run on full disks.

Its price is a snapshot that stays for good: the copies are in vain, and it costs up to twice what has changed. Renewing only after a deletion would avoid that. But a deletion says nothing about the pin that holds a given part, and often comes while the volume is detached.

The mix is probably above the ideal in its first week because each snapshot freezes that day's garbage. Cleaning first would make the snapshot wait.
