# 2390: Leads without a test

Those who fixed and tested the bugs of entries 2000 and later, all of them models, left these leads. Unless a row says otherwise it rests on reading, and none has a test yet. Those that could lose data come first.

| lead | near |
|---|---|
| A dead sharer's write that a zero window holds back in a proxy counts as fresh when it arrives. | 2849 |
| A notice may outlive a wish that was taken back while petitions were parked, so that a later change gets none. | 2671 |
| Seen once: a restore carried out a `server remove --force` that had been cancelled. | 2004 |
| Seen three times: a restore just after a swap of a disk loses that server's name and rack. | 2660 |
| Seen once each: `status --wait-ok` took 48 s after two blank disks and a third server's restart, and a gateway's restart beside two dead servers stopped a guest that only read. | 2801 |
| A trim's search for room on full disks begins again at each close. | 2890 |
| `can-stop` ignores idle logs, and a repeat of an unconfirmed `api-token revoke` ignores `--wait`. | 2877 |
| More than 2f blank disks that are admitted, and then give way to the true ones, can leave an idle log without witnesses. | 2012 |
| Seen: a salvaged volume does not open if the index of its last commit is on fewer than m servers, though m have its older data. | 2666 |
| After `server remove --force`, blocks behind a lost segment stay unreadable until they are overwritten. | 2008 |
| The API's waits for attachments and snapshots go by name. Detaching a renamed claim by its old name succeeded, in one run. | 2028 |
| A CSI detach in doubt loses its key if the controller restarts. | 2029 |
| A detached pod still waits for its dead gateway if its node's token has ended too, or the volume is attached there again. | 2109 |
| Seen: the manager's random histories stalled with `HISTORY_SEEDS=25..26` at 2fc229a3, while they removed a server. That seed now passes, but its cause was not traced. | 2062 |
| Seen, and not traced: with `LOST_MANAGER_SEEDS=2003..2004`, also at 88b665ab, a recovery waits for the records of a server that is up, and so needs `--force`. That seed has changes of keys, late servers and a slow clock. | 2400 |
| A pause of the manager starts every joiner's clock anew. A running leaver that was removed by force can be reinstated. | 2062 |
| A server that restarts during a scrub forgets the damage that it has counted. On a full file system its file `revocations` may never be written. | 2065 |
| On very slow disks, `RECLAIMING_PATIENCE` may refuse writes as full while another volume's first cleaning is still under way. A new volume's introduction begins anew every 10 s. | 2524 |
| Seen once: `powerfs` ended in a power cut of 12 servers with 120 GiB of volumes. It took 13 GB of memory in a smaller run, probably for its entry of each allocated page. | 1911 |
| Seen once: after a power cut with four unmounted disks, `status` names neither the mounts nor `resume --force`. | 2660 |
| Seen once each: a restore, or a move of `data_dir`, fails a running `import --create` at its end. | 2347 |
| Seen: sharers' writes that wait for room make `status` call every volume of their gateways unavailable. | 2440 |
| Seen: a repeated CSI clone gets `ALREADY_EXISTS` once an admin has flattened it. | 2530 |
| Seen once: on a snapshot of the manager, a former tenant's host that is cut off still reads its old snapshot. | 2525 |
| Seen, and not traced: four EIOs on sharers' writes and trims under random faults. The checker may have miscounted. | 2043 |
| A TCP sharer that disconnects cleanly and exits keeps its waiting write alive for 20 s. | 2641 |
| A wide volume that is created just after a drain was accepted may strand that drain. | 2512 |
| While some blank disks wait for admission, those of their group that are admitted already keep a new log away too. | 2624 |
| Seen: at 512 MiB, large reads got no whole answer for 30 to 60 s beside another connection's 300 small ones. A simpler script did not show it. | 2322 |
| The steward's closes have no window for their answers. | 2320 |
| A snapshot's closed attachment may get a live holder on its node deposed. | 2219 |

Two earlier bugs did not show again, and no fix of them is known: journals that keep space after a deletion (one run), and a group that stays `rebuilding` in `replaced_witness` (eight runs).
