# 0118. L18: a stale disk went unnoticed, in three ways

**How it showed.** Two disks that held a dead write were away during a close, and came back one at a time. They were believed, a liar finished the write,
and the block changed under its holder.

**Cause.** A disk was stale if f+1 peers had a higher incarnation on record than the disk remembered. That failed in three cases.

| case | fix |
|---|---|
| The key had changed, so the peers had dropped the notices, and the numbers began again. | A notice names its epoch. Peers keep the start, without the signature, through a change of key. |
| The peers had lost their disks, or been replaced, while the server was down. | Members pass on all starts, and take that of a silent member from f+1 that agree. |
| The disk's last start had ended before a peer heard of it, and the other disk took the same number. | A notice has a nonce. A disk remembers the last start in which it rejoined, and the nonces since. |

The rule is in `member/starts.rs`. Incarnations, and so tags, work as before. The last two fixes had holes, and have been replaced
([0330](0330-starts-that-were-cut-short.md)).

**Considered, and not taken.** Taking an odd number first, and serving under the next even one, needs no nonce. But by reading it still fails if a disk makes
two unheard starts. Showing a server the notice under its former key fails, by reading, if the other disk ran under the new key and so has a lower number.

**Tests.** Three of `unnoticed_stale_disks::` and `old_disks_whose_last_starts_nobody_heard_of_bring_no_dead_write_back` fail without the fix. The mutants are
`new_key_hides_starts`, `starts_are_not_passed_on` and `unheard_start_counts`.

**Cost.** One more sync in each group at each start, and 20 bytes for each member in the answer to a notice. That was not timed. A server whose key was stolen and
used for a notice now counts its disk as stale under its next key. Formats: the notice, `IncarnationRecorded`, and a group's metadata on disk.

**Tests that changed.** The simulator's check of a closed block no longer leaves out a server that has both changed its key and lost a disk. The liar of
`replayed_notice::` also passes the replayed start on, dated ahead, since that is now what makes a disk stale.
