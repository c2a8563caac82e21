# Vitastor in turns with 0.3

**The problem.** Our aim is twice the best store that trusts its servers, and Vitastor had been timed only against release 0.2.

Vitastor 3.2.3 ran as six OSDs on files that were written beforehand, with 96 placement groups, CRC32C, `directsync` and `immediate_commit`, and without TLS. Each volume had its own NBD proxy, changed to serve a socket.
We could not get the revision of `cpp-btree` that it pins, and built it with an older one. It was a subject of `stonework-lab bench --peer`, so its answers were checked as ours are. None was wrong.
CPU time is that of the OSDs and proxies. It got only whole blocks of 4 KiB, and **only Stonework had a staller** in the two mixed loads, whose tails rest on about 12,000 reads.

Each had 4 GiB in 16 volumes, and 25 s of ageing; Stonework's disks were 84% full. They took turns on the same 8 cores, with windows of 4 s, or 2 s at depth 16 and for the lone read.
**The machine's other 24 cores had a load of 90 to 330, and that work used the same disk.** So rates swing twofold, and the figures for each CPU-second are the steadier ones.

| | 29407502 | Vitastor, 4+2 | three replicas |
|---|--:|--:|--:|
| times overwritten | 1.00; 0.89; 0.71 | 0.28; 0.33; 0.27 | 0.65; 0.59; 0.51 |
| 16 volumes: 4 KiB writes a second | 19,096; 21,379; 17,194 | 2,076; 3,569; 2,548 | 8,649; 9,561; 6,939 |
| … for each CPU-second | 3,933; 4,423; 4,212 | 606; 1,163; 896 | 2,592; 3,170; 3,010 |
| 16 volumes: 4 KiB reads a second | 21,515; 35,876; 34,746 | 34,653; 22,260; 31,773 | 56,579; 28,386; 32,186 |
| … for each CPU-second | 8,989; 11,616; 10,816 | 7,133; 7,462; 6,908 | 11,962; 9,615; 10,319 |
| 16 volumes: 64 KiB writes a second | 1,823; 1,447; 1,621 | 1,438; 1,426; 1,351 | 2,927; 2,412; 2,032 |
| … for each CPU-second | 400; 428; 413 | 505; 612; 552 | 1,393; 1,358; 1,316 |
| one volume, depth 64: 4 KiB writes a second | 20,303; 14,263; 10,565 | 2,407; 3,275; 2,692 | 8,371; 10,159; 7,837 |
| … for each CPU-second | 6,400; 6,673; 4,870 | 683; 1,260; 903 | 2,729; 4,282; 2,935 |
| one volume, depth 64: 32 KiB writes a second | 6,739; 5,282; 4,029 | 1,926; 2,272; 1,840 | 4,056; 4,992; 3,560 |
| … for each CPU-second | 1,968; 2,180; 1,506 | 628; 883; 704 | 1,642; 2,372; 1,744 |
| one volume, depth 64: 4 KiB reads a second | 36,060; 26,367; 24,447 | 37,853; 31,653; 23,456 | 59,925; 48,542; 38,342 |
| … for each CPU-second | 9,449; 11,365; 9,207 | 9,798; 10,997; 9,053 | 20,008; 24,753; 20,568 |
| depth 16: 4 KiB writes a second | 6,125; 6,185; 6,674 | 1,958; 1,895; 1,092 | 5,652; 6,745; 4,552 |
| … for each CPU-second | 4,213; 3,939; 4,291 | 702; 871; 589 | 2,555; 3,417; 2,584 |
| depth 16: 4 KiB reads a second | 17,080; 14,557; 11,388 | 16,878; 16,723; 10,810 | 25,028; 23,011; 14,410 |
| … for each CPU-second | 7,181; 8,592; 7,094 | 5,760; 7,546; 5,818 | 11,228; 12,728; 10,417 |
| depth 16: 1 MiB writes a second | 403; 525; 428 | 565; 406; 363 | 411; 286; 287 |
| … for each CPU-second | 132; 161; 149 | 149; 161; 144 | 112; 117; 106 |
| depth 16: 1 MiB reads a second | 1,354; 900; 939 | 1,200; 741; 679 | 788; 715; 611 |
| … for each CPU-second | 332; 356; 345 | 290; 304; 268 | 323; 321; 329 |
| a lone write, median, ms | 1.29; 0.77; 0.82 | 2.7; 2.3; 4.2 | 1.06; 1.60; 1.64 |
| … for each CPU-second | 512; 444; 423 | 337; 410; 293 | 1,273; 917; 1,158 |
| a lone read, median, ms | 0.34; 0.33; 0.37 | 0.44; 0.42; 0.65 | 0.35; 0.31; 0.46 |
| … for each CPU-second | 1,724; 2,068; 1,613 | 3,020; 3,169; 2,362 | 4,023; 4,744; 3,598 |
| the main load at 2,500, for each CPU-second | 1,084; 1,233; 1,149 | 788; 971; 908 | 1,747; 2,036; 2,065 |
| … p99.9 of reads, ms | 34; 27; 30 | 32; 40; 23 | 9.4; 19.2; 25 |
| … of writes | 89; 33; 44 | 2,261; 905; 265 | 48; 34; 93 |
| a provider's load at 1,250, for each CPU-second | 772; 826; 800 | 699; 822; 861 | 1,541; 1,498; 1,682 |
| … p99.9 of reads, ms | 35; 54; 75 | 23; 87; 36 | 9.3; 24; 25 |
| … of writes | 49; 199; 520 | 973; 1,023; 516 | 62; 48; 152 |

**We have twice its better pool only in many volumes' small writes and in the lone write.** Against its 4+2 we have five to seven times the small writes, and about the same CPU in the mixed loads.
Its replicas do those loads with little more than half our CPU. The ranges of 16 volumes' reads overlap, so that row shows no winner.
