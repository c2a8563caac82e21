# Storms: four ways in which a crowd did not get in

Each was found by the first runs of `stonework-lab fleet`, on a machine that was busy with other work, which made them plain.
The figures are single runs.

**1. Catching up under load.** 12 servers with 800 volumes were all killed for 2 s, under 2,000 calls a second. Calls then
took up to 51 s, with every server's thread at a whole core. A restarted server mends each extent that a client asks for, and
a mend looked at 1,024 records on each of 6 servers, however few were written. Worse, it asked all its peers again every
300 ms, so 16 mends in each of 12 groups asked for more Lists than a peer could make in that time.

| change | |
|---|---|
| the store names an extent's occupied blocks, and summaries, Lists and mends look at no others | helps thin extents only |
| a peer that is still delivering listings is not asked again for one that it owes | helps full ones |

With both, the slowest call took 4 s, of which 2 were the outage, and all groups were `ok` 2 s after the restart. With 800
extents written in full it took 9 s, on a busier machine. Earlier tests had a few volumes, and so a few extents in demand.
A digest that is kept up with each write would spare the reading altogether, but a lying writer can steer a sum of hashes.

**2. Handshakes given up half done.** 5,000 clients opened 40,000 volumes, on too few cores. After 300 s they were not
done, and the machine had counted millions of dials for 450,000 links: a handshake got 5 s, all advanced by turns, and most were dropped just
short of the end, with their work lost. It now gets 60 s, and a server lets 4,096 be under way, not 512.
A peer that is not there is still given up after 15 s, by TCP.

**3. A connection for each call.** The library dialled the manager for each open, and for each volume's renewal once a
minute: 750 handshakes a second for ever, where the manager's one thread makes about 1,200. The storm took 83 s with the
manager at 90% of a core. A node now keeps one connection: 35 s, and 0.13 of a core when idle.

**4. Redialling.** While all servers were down, the clients used 14 cores to dial each of their 100 every 0.4 s. A host now
dials about 30 times a second in all, so it notices a server's return within 4 s if all were away, and 0.5 s if few were.
That hardly showed in an outage of 5 s (12.6 cores), which is mostly the first, quick attempts; a long one was not measured.

**Wrong guess.** We expected the manager's plans and status, and the servers' surveys of volumes, to break first. They never
showed. Making a volume does look at every group (43 to 60 s for 40,000), and was left.

**Left.** A deleted volume's record is kept for good, by the manager and by its servers: about 200 bytes on each of 12.
