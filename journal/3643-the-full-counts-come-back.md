# The full counts, through every fault

## The question that one machine cannot answer

Do 600 servers, 5,000 hosts and 40,000 volumes, at the 16+4 that 30 racks get by default, ride out a failover, a rolling restart and a dead rack, and come back from a power cut that drops unsynced writes, with and without the hosts?
One machine holds a twelfth of that, at 4+2, and cannot drop unsynced writes. The manager's loop, its links and etcd see the whole fleet, and no smaller one shows where they end.
One machine for each of 30 racks, 20 for the hosts, one for the managers and one for etcd answer it. If they come back: what rate do they carry, and which limit comes first?
