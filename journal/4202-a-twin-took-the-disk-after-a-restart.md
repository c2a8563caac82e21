# 4202: After a gateway's restart, a guest that was started twice took the disk

**Found by** an independent test of suspected losses, by a model, with two real QEMUs. After a clean restart of the gateway, the second wrote first. It replaced the true guest's data, and that guest got EPERM.

**Cause.** [The writer](3042-one-process-writes-an-exclusive-volume.md) kept its place only while it was connected, and only in memory. An idle guest reconnects at its next request, so the twin could be first. The same gap was open, briefly, whenever the gateway hung up for a resize.

**Fix.** The writer keeps its place until it hangs up itself, or exits. A file in `state_dir` names it, and is written before its first write starts. It needs no sync, since a crash of the host ends the writer too.

A process's number may be used again, above all in a container that restarts. Its time of start would tell, but the unit's `ProtectProc` hides that. So the file has the host's boot and the inode of the process's pidfd, which is unique from Linux 6.9 on.

**Cost.** One small file write when the writer changes, and nothing for each request. A process that gives up its disk while the gateway is down, and runs on, keeps others from writing until the volume is attached anew. If `state_dir` cannot be written, the guest's write goes on, and a restart forgets the writer as before.

**Test.** `the_writer_keeps_its_place_until_it_hangs_up_or_exits`.
