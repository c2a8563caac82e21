# Links in a fleet, and how many groups a volume has

**The problem.** A volume had 8 groups, so a host with 8 volumes has 384 seats on about 283 of 600 servers. By arithmetic
5,000 hosts then hold 1.4 million links, each server keeps the records of 3,200 volumes, and one attach is 48 handshakes and
96 checks of a signature. Each silent link also sent a keepalive every 7.5 s.

| option | links for each host | |
|---|---|---|
| 8 groups, as before | 283 | computed |
| cells of 30 servers, with each volume inside one | about 200 | not built: a host's volumes lie in 8 cells, and a rebuild has 29 helpers |
| place a host's volumes together | 12 to 48 | not built: VMs move, and a volume's list does not. [0053](0053-volumes-near-their-host.md) built it |
| fence and dial a group only when it is first used | the same in the end | not built: a deposed holder could go on in the other groups |
| 2 groups, and one more for each 128 GiB past 256, up to 64 | 89 | built; fill of 2,000 volumes 0.835 to 1.230 of the mean, which misses |
| the same, but up to 8 while a volume is more than a quarter of a group, and on the emptiest servers | 108, measured | chosen; fill 0.966 to 1.037 |

The 108 include a shared volume, which the others leave out. A server then has about 1,000 links. Clusters of up to 32
servers are placed as before, since there a host knows every server anyway. Keepalives now wait 120 s: a link that is in use
finds a dead peer by its own bytes within 15 s, and an idle one is closed after 300.

**The price.** A volume of up to 256 GiB has 12 servers at 4+2, not 48, and its list still never changes. One that is made
at 10 GiB and grown to 10 TiB puts 1.25 TiB on each of the 12. New volumes then avoid them, but nothing moves it. Volumes are
thin, so make each at about the size that it may reach. Widening a list on growth would change where a server with an old
record looks for an extent, and was not built.

**Wrong guess.** That choosing by the servers' fill, and not the group's, would be enough for 2 groups. It still missed: with
few volumes the last one placed is 6% of a server. Hence the finer cut in a young fleet.

Adding 1% more servers moves 0.92% of the seats, and 1.04% of the data, since the heaviest groups go. A new or changed volume
is 12 records sent, with 60 servers or 600.
