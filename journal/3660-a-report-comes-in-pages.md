# A report comes in pages

## The problem

A server's first report on a link lists all its volumes, and had to fit into one request of 3 MiB. So the manager refused a volume or clone once a server's list could pass a quarter of that: at 2,700 volumes in a small cluster.
[Reports of changes](1920-reports-of-changes-and-reviews-in-turn.md) did not lift the limit, since the first is whole.

## The options

| option | verdict |
|---|---|
| A larger request | It only moves the limit, and every lying server may then make the manager buffer and decode as much in one turn. |
| A limit for each server, from the volumes that the state has there | An old state lacks volumes. It would refuse the very report that shows it to be old, and never recover. |
| Shorter numbers | About six times as many volumes, by estimate, and the rule and its refusal stay. |
| The first page as a whole report, and the others as changes | No new field. But the manager would take a part for the whole. It drops a pin once enough members have reported no unknown clone, so it could free a clone's blocks. |
| **Pages that count only together** | Built. It deletes the limit, its file and its four checks. |

Each page is the whole report with a slice of the volumes, so a server that a recovery lacks is enrolled by its first page as before. The manager digests each page as it comes, and keeps one status for each volume that it knows.
A liar's endless pages thus cost no more memory than an honest report. Pages must come in order, on one link and in one term: a new term forgets the stray records by which an earlier page was judged.

A response used to wait 50 µs for each volume of the server, which at 10,000 would have made every clone's confirmation take half a second. It now waits that long for each volume that the report has listed.

## 10,000 clones on real processes

Six servers in memory, on a machine with a load average over 100, and an image of 10 GiB. It is one run.

| | |
|---|---|
| `volume clone`, 16 at a time | 210 s for all, and 0.3 s for one more |
| `status` | 0.2 s |
| idle, ms of CPU in a second | 8 for the manager and 1 for a server, where two volumes took 2 and 1 |
| memory | 114 MB for the manager and 140 MB for a server, from 42 and 40 |
| `status --wait-ok` after the manager is killed; after a server is | 0.8 s; 3.0 s |
| `resume`, after restoring a back-up from before all clones | 43 s, and all were found |

The first, a middle and the last clone read the image's data and took a write, before the restore, and read both after it. The recovery is the slow step: while a server has records that the manager lacks, each of its reports is whole.

## Tests

The manager's simulated cluster has pages of 1 KiB, so most of its tests send several. The mutants are `forgets_earlier_pages` and `takes_any_page`. On real processes, 2,800 clones outlast a restart of the manager.
