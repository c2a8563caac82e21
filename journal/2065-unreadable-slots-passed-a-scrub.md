# 2065: Unreadable slots passed a scrub

**Found by** an independent test of the disks, by a model.

**How it showed.** Every read of one server's slots got EIO. `scrub` found no damage, `status --wait-ok` succeeded, and reads hung once two other servers were stopped.

**Cause.** If the probes of other slots fail too, the store takes a failed read for a lost cable, and rightly keeps the part. But it told nobody, and the scrub went on to the next part.

**Fix.** That state is an outage, as in [2064](2064-a-server-with-a-hung-disk-counted-as-up.md), until a probe succeeds. The scrub waits for that, and reads the same parts again.
Faulting the store would have had the server start afresh every 30 s, so that its grace never ran out.

**Test.** `unreadable_slots_are_an_outage_that_loses_nothing_and_that_no_scrub_passes_over`. In the finder's script, `scrub` now lists the server as down, and `--wait-ok` fails.

**Cost.** A server with only a few parts, each with an unreadable first page, is down as well.
