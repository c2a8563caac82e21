# Strangers, foreign disks and dead links

A hostile review attacked the servers and the manager from outside the protocol. Times here are from a machine that was busy
with other work, on loopback and tmpfs, one run each: trust the ratios.

## Disks

**A disk of another cluster** served one tenant's data to another, since volumes are numbered from 1 everywhere. Verifying every
stored record at a start would catch it, at a signature for each volume ever made. A second marker file with the manager's key
costs nothing, and was chosen. It guards against a mistake, not against whoever can delete files there.

**An unmounted disk** looked like an empty one, and was rebuilt onto the root file system.

| option | |
|---|---|
| refuse a missing directory | an operator may wipe a disk by removing it, and a mount point that is the directory itself is never missing |
| `RequiresMountsFor` | the unit is a template and does not know the path; and it helps only under systemd |
| remember the device's number | it changes when a disk is swapped, and may at a reboot |
| **`join` records the mount point, and the server insists that something is mounted there** | chosen. The unit restarts the server until it is |

The manager also warns, and `status` has a note, when a server comes back with another disk.

**A read error at a start** looked like the end of the journal, and the rest was erased. The store now refuses to open if a sector
at or after the end of what it could replay was unreadable. One before that end costs only its pieces, as rot does, and is counted.
The price is that a sector which is bad for good, just there, keeps the server down until its disk is emptied. That is one fault, and a loud one.

**`O_SYNC`**: rustix's `OFlags::DSYNC` has that value. The flag now comes from libc, and a test reads it back from `/proc`.

## The grant before the disk

The server read ahead for anyone who had ever shown a grant, and the order of its refusals gave away all 20 written extents of 64
of another tenant. Now it asks the member first, and the same attack finds none. The checks run twice for each request. Passing a
proof along would be wrong, since a fence may move while the request waits for the disk.

A group's record, with its addresses and keys, went to anyone who asked with an old epoch. The grant is now checked before the
epoch, so a fenced client with an old map still learns that it is fenced. A former member that a restarted server no longer knows gets
nothing from that server, and learns of its departure from the manager.

## Throw-away keys

Two servers of a group were flooded with forged records, beside a tenant that writes 4 KiB blocks.

| | calm | before | one share for all strangers, and a forgery closes the link | handshakes charged to nobody |
|---|--:|--:|--:|--:|
| 500 keys: a write's median, ms | 0.8 | 66 | 2.1 | 3.1 |
| the same on three servers | | 160 | 4.4 | 5.8 |
| one key on 100 links | | 1.7 | 3.3 | 3.6 |
| 1,500 keys: writes a second at depth 16 | 12,000 to 13,500 | 108 | 426 | 3,200 |
| the first write after a gateway's restart, s | 0.2 | 24 | 0.7 | 0.5 |

A flood under one key got dearer, since its sender now shakes hands again and again, as it always could have.

I expected the third column to be the end of it. But closing links turned the flood into one of handshakes, and the loop put all
time since its last request down to the link that came next. So the tenant's share was gone before its first request, and it got one
request in each turn. What is left is the handshakes' own cost, eight steps in a turn. Fewer would slow the return of 5,000 honest hosts,
which cannot be told from strangers until they have shaken hands. A limit on each address's rate was not built: it would need a
number that suits a host with many gateway threads, and on one machine every test has the attacker's address. The address only decides
whose link makes way.

The same keys could push a true accusation off the manager's list. They are now one suspect, and on a server they may open cases
only while half a report is free.

## The dead link

Once, on separate machines, a link delivered nothing for 27 s, and then the server closed it for not being read. I read `net` for a
lost wake-up: the queues of links with input and with output, short reads and writes under edge triggering, loans, pauses, and both
loops that drive it. **I found none.** A lost event would also be healed by the next segment, since epoll reports all of a socket's
state each time. The server's complaint means that its kernel took nothing for 10 s, while `TCP_USER_TIMEOUT` did not fire, which fits a
connection that trickled. That is a guess.

So a link is dialled again after 6 s of requests with no frame in return, whatever the cause. That is longer than the 4 s between repeats
and the 5 s after which a server is reported silent, and shorter than the 10 s after which the server would blame the client. The
protocol is not told that the link was down, or a silent liar's count would start afresh each time. The time doubles while new links
stay silent too, so that a very slow way is not cut for ever.

## Smaller things

- **Gaining seats by silence.** A server that was replaced and came back was seated in new groups: from 12 of 40 to 22. Refusing it seats
  until an admin agrees would make work of every long outage. Instead a rebalance gives it its former groups first. My first rule let it into a
  new group once no former one had a member with two seats more, and it gained one that way. Now any former group with a member that has as
  many seats keeps it waiting, so it may stay a seat short, and it gains none in eight rounds.
- **Address flapping** had every group of the server signed anew four times a second. It now gets ten changes, and then one in 30 s.
- **`status` while reads hang.** Few whole members prove nothing, since that is so after every large restart, and nor does one gateway's
  word. Both together now make a group `unavailable`, and name the members that may lack data. No report names a block, so `status` cannot.
- **The fleet's echo** waited for each answer, and so measured its own queue. It now sends on time. The tails in SCALE.md are from before.
- **A disk that another program fills to the last byte** still stalls a restarted server until there is room. The log must write before it can
  answer or delete, so that is left to the store.
