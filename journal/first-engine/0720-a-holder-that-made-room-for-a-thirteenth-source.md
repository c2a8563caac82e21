# 0720. N720: a dead write escaped a close after its holder had made room for a thirteenth source

**How it showed.** In a story at 4+2, with one liar. Servers 0 to 4 hold a dead write B, which 0 and 1 commit before they are cut off. Servers 0, 1 and 2 become sources, and nine more moves fill the record.
Server 2 then makes room for a thirteenth, as it does once it is down and removed by force. Server 4 lies, and a close hears all but server 3. Nobody lists B. The holder read the old value, and then B.

**Cause.** As in [N551](0551-a-write-that-only-sources-had-committed.md): a close that hears nearly all servers counts on B's other holders to list what only sources have committed.

**Fix.** Under a full record a close counts only members that have made their handovers. That argument needs no source's list: if no correct member that is counted holds B, then the other members, the sources that are not dormant
and f liars are fewer than m. A source is forced out only of a full record, in a new epoch, and the record stays full until all members are in sync. The closer has lost a way to end and gained none, so nothing new can escape.

So that such a close ends, the manager makes the sources of a full record dormant once m+f members are in sync. Before, it did that only if one of them was down.

**Not taken.** To force out only dormant sources would leave a group with m members stuck for good. To make the others dormant at once, without m+f members in sync, could leave a half-committed block unreadable.

**Tests.** `nor_if_a_third_source_has_made_room_for_a_thirteenth` failed before the fix, and `the_sources_of_a_full_record_become_dormant_though_all_are_up` fails without the manager's part. The mutant is `full_records_need_no_handover`.

**Cost.** In a group with 12 sources, a close may wait until m+f members are in sync, even if every source is up. No format changes.
