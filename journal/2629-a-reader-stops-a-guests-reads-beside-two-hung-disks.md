# 2629: A reader stops a guest's reads beside two hung disks

**Found by** an independent test of the fix of [2308](2308-a-reader-stops-a-guests-reads-beside-2f-dead-servers.md), by a model, on real processes. That fix leaves it open.

**How it shows.** Two servers' disks hung, and a reader was attached. The exclusive guest's reads hung (P19).

**Cause.** By reading, an idle server answers `Show` without touching its disk. So the guest takes quorums to be up, and begins a commit that cannot end.

**Open.** An untried fix is to ask with a request that is stored, such as an empty notice.

**Test.** `lab/reproducers/finds/slow/a_reader_stops_a_guests_reads_beside_two_hung_disks.py`, which is expected to fail.

**Fixed** by [3000](3000-the-mode-follows-the-attachment.md): the guest no longer changes its log, and the steward deposes it only once quorums have stored a row. The script passes, and its reader now reads.
