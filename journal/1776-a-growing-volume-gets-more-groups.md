# A growing volume gets more groups

A volume's groups were fixed at its creation, as in the first engine, where a block's address chose its group. Now the index says where each block is, so a record can simply list one more group. The holder,
the members and the closer needed no change.

| option | why not |
|---|---|
| Give every volume many groups from the start. | Each costs every commit a round of votes, and each of its servers a row in every report. |
| Clone to a wider volume, and flatten. | It copies all data, and the guest must change volumes. |
| Add groups, and copy old data until they are even. | Overwrites and cleaning move data anyway, and the planner moves shards off servers that are too full. |
| **Add empty groups at a resize.** | Chosen. The lowest quotas are raised first, so new data goes there. |

The hard part is a restore. The manager used to know all the groups of any volume that it knew. Now a log can name a group that the back-up lacks, which would have stopped the manager. So relearning waits until a
member has shown the group. That wait must end, so a group enters a proposal only once n − f members have reported after they were sent its record (the mutant `spreads_at_once`). The same rule
keeps a group that is down from stalling a guest.

What is left:

- Such a report does not prove that the group's record is on the member's disk. To lose it, all those members must lose power within one sync, while the log keeps the proposal and the manager loses its database.
- A resize that is refused for lack of room may have added empty groups to the pool. Later volumes use them.
- Only a resize adds groups. Snapshots can make a volume much larger than its size, and do not.
