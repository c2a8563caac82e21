# A fleet on separate machines

**The problem.** To load 600 servers from 5,000 clients, check the answers, and learn what gives out first.
[SCALE.md](../docs/SCALE.md) has the figures.

| choice | what lost, and why |
|---|---|
| every machine runs one command with its index, and all meet at the first | a remote shell is one more thing to set up. Agreeing on a time of day wastes minutes, since nobody knows how long the opening takes |
| keys are derived from the plan's secret | 5,600 key files to hand round |
| the library's client, many to a process, with a gateway's watch | 5,000 gateways and NBD sessions are more than the machines hold. So NBD's cost is not in the figures |
| each private block has one write in progress, so every read is checked exactly, as it ends; a sample and the shared blocks have a history too | a full history is 50 MB a second at the target |
| skew that repeats every 20 clients | Zipf over all 40,000 volumes gives one of them 100,000 calls a second, and each size of fleet another shape |

**Two bounds are missed.** A server does 46% as much among 150 as among 12, where 80% was the aim. And read p99.9 is 10 times
the median with a domain stalling, where 3 was; it is 13 times with no fault.

**Was it the tunnel, or us?** We meant to ask the machines again, with packets counted and a bare ping-pong beside, but none
were to be had. So the tunnel was taken out instead: 144 servers on one machine's cores, as 12 fleets, 3 or 1. The one fleet
did 52 to 65% of what the 12 did, with 14 packets for a call against 4.8. At a true half load its read p99.9 was 23 times the
median with a domain stalling and 16 without, but the cores were 88% busy, and a bare echo's was 160 times its median. The
5.8 s tail that 600 servers had with no fault did not come back with the routine comparison, and is still unexplained.

**Wrong guesses.**

- That machines of 8 cores would do twice the work of those of 4. The network's tunnel has one thread for each machine, so they
  did no more. More and smaller ones were not to be had.
- That one machine of clients would serve two of servers. A write is 24 packets at its client, and 4 at each server. With
  13 such machines 150 servers did 56,500 calls a second, and with 33 they did 135,600: the same for each. We reported the
  second layout, though it has the worse ratio (46% against 60%), since its limit is nearer to the servers'.
- That the miss might be the tunnel's alone. We had compared a call's cost at a light load, where nothing batches in any fleet.
- That lost piggybacking of TCP's acknowledgements might be the cause. They are a third of the packets at both sizes.
- That a stalled domain would lengthen the tail of reads. They ask five servers and need four, and soon stop asking it.

**What it says of the design.** A small fleet's best rate rests on batches, which a large one cannot form:
a host's 240 calls a second, over 100 links, hardly ever meet, so each message is a packet and a wake-up. Fewer messages for a write
would be worth more to a fleet than any gain that rests on batches.
