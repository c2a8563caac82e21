# 2322: With 2f servers down or full disks, a guest with ONE waiting write cannot read, if its host has nine other busy guests

**Found by** an independent test of the clients, by a model.

**How it showed.** Nine guests each had 15 writes of 1 MiB waiting. The tenth sent one, and its next read hung for as long as that write did (P19, P35, P90).

**Cause.** The nine had used up the shared budget. So the write was served in parts, and its connection read nothing more until the last part had ended.

**Fix.** A volume's share is at most twice what is left free. Volumes whose writes pile up together therefore leave room for one that holds little.

**Cost.** On such a host, each of those volumes has its own requests held up a little sooner.

**Still open.** Enough stalled volumes, or a few with requests of 32 MiB, use up any budget. The read then lies behind the write's data in the stream, and only a spool on disk could take that data.

**Tests.** `lab/reproducers/finds/clients/a_read_hangs_behind_one_stalled_write_on_a_busy_host.py`, and the expected failure `a_read_overtakes_a_stalled_write_in_parts`.
