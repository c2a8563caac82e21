# An empty volume goes near its holder

## The problem

`volume create --near HOST` halves a host's links in a fleet of 48 servers. But most volumes are created before their host is known, by an admin, by the API or by Kubernetes, and few would give the option if they could.

## The options

| option | what became of it |
|---|---|
| Give a volume no groups until it is attached | Not built. Every part counts on a record that has a group, and a restored manager finds a new volume through its groups. |
| Swap the groups in the record of the first opening | Not built. It saves a record. But the volume would take writes before its new groups had confirmed it, and a host's volumes open at once, so none would see where the others go. |
| Add the host's groups, and let new segments go there | Not built. It would serve volumes with data too, but the host has more links until the last old segment dies, which may be never. |
| **Place an empty volume again when it is attached** | Built. It costs one record and one introduction, and stores nothing new. |

The log of the idle volume stays where it was, so that its members still tell a restored manager of the volume while the old groups have let it go and the new ones have yet to hear.
A holder greets that log before its first opening, which costs it links that close after five idle minutes.

## What it gains

`stonework-lab fleet up` with 48 servers, 400 hosts and 3,200 volumes of 10 to 160 GiB, all created first and then attached by 64 callers. Each figure is one run.

| | groups for each host | the least and the fullest server, of the mean |
|---|--:|--:|
| df0ac033 | 16.7 | not measured |
| placed again, with as many groups as before | 4.2 | 0.93, 1.05 |
| **and with no more groups than its size calls for** | **3.3** | 0.94, 1.07 |
| created with `--near` | 2.1 | 0.93, 1.07 |

The first quarter of a fleet's volumes get up to eight groups, so that servers fill alike. A record does not say whether that or `--grow-to` was the reason, so the manager remembers it in memory. After a restart such a volume keeps its number.
The rest of the gap to `--near` is probably the limit of 7% on a server's fill: a host's eight volumes arrive together, and more often meet it.

With 36 servers and 150 hosts, a dead rack cost 1.3 new connections for each volume where it had cost 2.6. The links just after the first opening fell only from 39 to 36 for each host, against 25 with `--near`. We put that down to the greeted logs, and did not count again after five minutes.

## What it does not do

A volume that has data stays on its groups: an imported image, or one whose guest has moved. Only its log follows. An empty volume that was made with `--near` one host goes to whichever other host holds it first.
