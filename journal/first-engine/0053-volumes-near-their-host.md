# Volumes near their host

**The problem.** A server did 46% as much among 150 as among 12 ([0040](0040-a-fleet-on-separate-machines.md)). A host with 85
links forms no batches, so a call took three times the packets. [0038](0038-links-in-a-fleet.md) had turned down placing a host's
volumes together, unbuilt, because VMs move. That was the wrong guess: it is the only thing that we found to work, and what is
lost when a VM moves is only that VM's part of the gain.

144 servers and 1,200 clients on 16 cores, saturated, three runs of each in turn. [SCALE.md](../docs/SCALE.md) has the rest.

| option | sockets of a host | packets for a call | of the rate of 12 fleets of 12 | |
|---|--:|--:|--:|---|
| 12 fleets of 12 | 15 | 4.3 | | |
| each volume to the lightest groups | 86 | 16 to 17 | 45%, 42%, 43% | the default, since the manager is told of no host |
| `volume create --near HOST` | 28 | 5.0 to 5.3 | 97%, 99%, 109% | chosen |
| the same, with a quarter of the volumes since moved | 47 | 8.2 to 8.5 | 77%, 77%, 85% | |
| the same, with all moved | 81 | 16 | 45%, one run | |
| fewer bare acknowledgements | | 26 for 30 at a light load; 16 for 18 saturated | | chosen too; one pair of runs with 72 servers |
| a Commit to the last two members that waits for company | | 20 messages for 24, at best | | not built: it gives up the slack that hides a slow member |
| moving a volume's data after its VM | | | | not built: a volume's list of groups never changes |

Twelve of the 28 sockets are for a shared volume that is near nobody.

**Where home is.** A host's home is the groups of the volumes that are attached to it, the most used first. So there is no label
to keep and no new table, and a guest that arrives from elsewhere does not move the home.

**Keeping the fill even.** In the manager's tests: 600 servers, 5,000 hosts, 40,000 volumes of random sizes, and each host gets its
next volume only when all have had as many.

| a volume goes home | links of a host | fill, of the mean |
|---|--:|--:|
| never | 97.5 | 0.988 to 1.006 |
| always | 12.0 | 0.793 to 1.230 |
| unless a member is 7% over the mean, or the group 10% over the lightest | 14.5 | 0.890 to 1.071 |
| the same, with 5 to 7% over the lightest | 14.5 | 0.892 to 0.900, to 1.070 |
| unless a member is 7% over the mean, or some server is 7% under it and can take the volume | 15.8 | 0.930 to 1.071: chosen |

A rule about a group's sum cannot see one empty server among six. A real manager came to 0.91 to 1.07, with the lab's sizes. If
hosts are filled one after another, they have 18.9 links and the fill is within 3%.

**The price.** A host's load lands on about 12 servers, so a loud host is spread less, and a group that is beyond its promises takes
half of every volume of a few hosts, and not a slice of many.

**Acknowledgements.** After a pause Linux forgets that a link asks and answers in turn, and acknowledges the answer to a Prepare at
once, though the Commit follows in microseconds. A link that has been silent for 40 ms now turns `TCP_QUICKACK` off before it
writes. The last answer of a call still gets a packet to itself.

**Not shown.** All of this is from one machine. Separate ones were not to be had again, so the ratio there, the stall at a true half
load and the run of 600 are as [0040](0040-a-fleet-on-separate-machines.md) left them. Its unexplained tail now looks like the
servers' first routine comparison. Staggering that by group was tried once, in a run that other work spoiled, and was left out.
On an idle machine, without it, the worst second of that time had a read p99.9 of 46 ms.
