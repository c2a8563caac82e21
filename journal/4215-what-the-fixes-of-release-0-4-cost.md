# 4215: What the fixes since 0.3.0 cost on the data path

**The question.** A lease for reads (4242), repeated index pages (4241), a charge for small writes (4140) and the disks' standings (4000) all touch paths that each request or commit takes.

**The method.** 739efa1a and 48e1b543 ran in turn, three times each, on an idle machine with 32 cores and disks in memory:

    stonework-lab bench --volumes 4 --data 2G --fill 84 --age 1 --rate 5000 --duration 8 --samples 10000 --rows write-4k,read-4k,main

| | 739efa1a | 48e1b543 |
|---|---|---|
| writes of 4 KiB a second | 36,931, 37,480, 36,556 | 37,509, 37,762, 36,010 |
| reads of 4 KiB a second | 99,209, 100,455, 102,844 | 101,300, 99,900, 101,374 |
| mixed load: requests for each second of CPU | 953, 927, 1,004 | 928, 909, 913 |
| mixed load: p99.9 of reads, ms | 7.4, 6.9, 6.3 | 6.6, 16.0, 6.8 |
| mixed load: p99.9 of writes, ms | 8.6, 9.4, 8.4 | 8.5, 53.5, 10.4 |

**What it shows.** The peak rates did not move. The mixed load's median takes 4% more CPU, and the ranges barely overlap. We have not found out which fix that is.
One run of the new build had far worse tails, and we do not know why. Each run has only about 12,000 reads, so its p99.9 rests on a dozen of them.
