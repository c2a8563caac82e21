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

## Tests

The manager's simulated cluster has pages of 1 KiB, so most of its tests send several. The mutants are `forgets_earlier_pages` and `takes_any_page`.
