# A salvage hid committed data behind a write that nobody could read

**Found by** an independent test of the salvage and of returning disks, by a model, on real processes.

**How it showed.** One server missed a large overwrite, and two others then lost their disks. After the salvage, reads of those blocks hung, though four servers had the committed data. No loss was reported.

**Cause.** A closer looked at noticed segments only with more than 2f members lost. But a certificate has n − f receipts, so f + 1 lost disks can leave fewer than m columns.

**Fix.** The record says whether its members were given up by a salvage, and every salvage looks. It no longer takes a failed read for a loss, since reads also fail for passing reasons. It counts the servers that deny having a part, and those that the admin has given up and that are down.

Looking whenever members are lost would have needed no mark. But `server remove --force` is no consent to read older data, so after it such blocks stay unreadable until they are overwritten.

**Test.** `a_salvage_without_two_members_leaves_a_segment_out_only_if_a_third_has_missed_it`.

**Cost.** One spare bit of the volume's record. A salvage may wait ten seconds for a server that is down.
