# How the manager shares out quotas

## The problem

Volumes are thin, and a server refuses only what would pass a quota. The quotas must fit the disks. Sixteen volumes with data of half the raw capacity must all fill, whoever comes first, and 400 nearly empty ones must fit small disks. Servers allocate what is promised, so a generous quota takes real space.

## The options

Only the last of each table was built.

| who gets the spare space | verdict |
|---|---|
| Whoever asks | The first volume takes twice its size and fills that with garbage, and the last cannot be written. |
| A share by size | One huge, empty volume leaves all others the least room, in an empty cluster. |
| A share by size while all volumes would fit in full; otherwise an equal share of half of what the data leaves | Chosen. A holder's *need* is granted from all that is free, and only its *wish* is limited so. |

| when a quota falls | verdict |
|---|---|
| With any commit | Writes above the commit's mark are acknowledged, and count on the old quota. |
| By an exchange with the holder | A second protocol. |
| Only in a record that begins a new log | Chosen. Nothing is above that mark. To win space back, the manager has the holder leave its log, and the petition that needs the space waits meanwhile. |

A log gets two thirds of an equal share of its members' rows, and an idle one nothing. A log that has more than an equal share of a server that is half promised is retired.

## The figures

From the tests, which run the real members and holders.

- Sixteen volumes of 512 MiB on twice the raw capacity each get more than they need and within 5% of each other, and more than 95% of the slots are promised.
- 400 volumes are opened and written on servers of 6,000 slots and 32 MiB of rows.

## What is open

- A server that claims a tiny disk stops new blocks in all its groups until it is removed. To ignore the f smallest would promise more than a correct small server has.
- Garbage counts as data until the volume is full, and nobody cleans an idle volume.
- The status counts only committed data, so it lags by up to a minute.

## Wrong guesses

- **That a holder's need could include its room ahead.** That was 16 MiB a volume, so 400 empty volumes filled the cluster.
- **That the lowest quota could be raised by an equal part of what is missing.** On nearly promised servers the first group took all the room: 97, 85, 12 and five times 0. No move could then relieve a server.
- **That one limit would do for all users.** A liar that fills twice its volume's size with litter left no closer any room. The steward now has no limit, and stands in for a closer that has reached it.
- **That a trim shows as a fall in the committed parts.** Data that is written and trimmed between two commits never shows. The members' reports tell.
