# A store takes the space that has been promised

## The problem

The manager signs quotas against what servers report, and a holder that is within its quota must never be refused. Another program can fill the file system at any moment. But a cluster for development has six stores with no `capacity_bytes` on one laptop's disk.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Allocate the whole capacity at the start | It fills the laptop, and nothing ever goes back. |
| Do that only if `capacity_bytes` is set | The setting has always meant a limit, and production servers often have none. |
| Allocate as parts arrive, and keep ballast for emergencies | That was the first engine's way, with several rules for full disks. A promise would mean nothing. |
| Allocate the sum of the server's quotas, or an eighth more than is used | Chosen. What has been spare for ten seconds is punched out. |

Stores in one parent directory each report an equal share of the free space, so that they do not all promise the same bytes.

## What it costs

- A quota is signed before the server sees it, and is allocated up to 200 ms after that. If the file system fills just then, a column is refused.
- A manager that hands out generous quotas makes the files large, though nothing is written to them.
- After a start the store does not know which free slots have space, since `SEEK_HOLE` calls allocated and unwritten space a hole. So it allocates again what it needs, and punches by the measured size of its files.

## A disk that fails its reads

A part that cannot be read is freed and rebuilt. A disk whose cable has come loose fails every read, and a scrub would then free everything. So a failed read counts as damage only if one of eight other pages can be read, and it then fails again. If no page of the journal can be read, the store stops, and does not open until one can.
