# The default code follows the cluster

## The problem

Every volume got 4+2 unless its creator named a code. Among 600 servers, two faulty ones then break some group 18% of the time. Two pages gave advice, and they named different codes.
A clone had its snapshot's code for good, so an image from a cluster's first days passed f = 1 on to a whole fleet.

## What was built

| choice | other options | why |
|---|---|---|
| The manager chooses, on a flag in the request. | The client asks for the default first. | A tenant may not list servers. A repeated request would also ask again, and differ from its first copy once the cluster has grown. |
| The domains that are registered count. | Those that are up | A rack that is down for an hour would give volumes f = 1 for life. Creation is refused instead, if too few are up. |
| Of 8+4 and 16+4, the one that stores most, if that is half of what 4+2 would. | The count of domains alone | Seven large racks beside 14 lone servers have the count for 16+4, and would then store under a tenth. |
| Over 32 servers in exactly 12 domains get 8+4. | A spare domain always | Such a fleet still replaces a server within its domain. It cannot rebuild a whole domain, which is the smaller risk. |
| 4+2 up to 12 domains. | 8+2 from 11 | Two faulty servers break it more often, and it has not been timed on today's engine. |
| `volume clone --code`, and then a flattening. | Export and import, which worked already | That needs an admin's host for hours, and a tenant cannot do it. |

A fleet in fewer than 12 domains still gets f = 1, since no other code fits. Refusing such volumes would have broken every script that names no code.

## Mixed codes

Readers take a code from each segment's line, so a clone with another code needed no change of the data path or of a record's format. But three rules took the *volume's* f or m for a group that it inherits:
the witnesses of a new clone, the members that must have told their revocations before keys go out, and when a fetch of a catalog's node gives up. A 4+2 clone of a 16+4 image would have asked too few. They take the group's code now.

## Servers' sizes

[Journal 2210](2210-one-small-server-limits-its-groups.md) needed a size that the server does not choose. The manager already wrote past a lone server that had *shrunk* from its largest claim. `server set-size` sets that figure, so there is no new rule and no new row.
Without a stated size nothing changes: writing past every smaller server by default would cost a correct one's groups their margin.

**We expected servers of 4 and 16 TB to need work, and they did not.** In the manager's simulated cluster, at 4+2, volumes were written until none took more. Small disks had 600 slots.

| large; small servers | volumes | all slots used | the emptiest server |
|---|--:|--:|--:|
| 0; 12 | 4 | 81% | 80% |
| 6; 6 | 4 | 83% | 78% |
| 6; 6 | 1 | 79% | 49% |
| 8; 4 | 4 | 84% | 77% |
| 4; 12 | 4 | 82% | 72% |
| 2; 16 | 4 | 84% | 83% |
| 1; 20 | 4 | 78% | 35% |
| 6; 30 | 6 | 83% | 71% |

## Not measured

The codes were not timed again for this choice. It rests on [one run of an earlier build](1840-a-peer-the-codes-and-the-price-of-checks.md).
