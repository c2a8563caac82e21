# 2315: A server hands the space of its logs to the program that fills its file system, and then hangs

**Found by** an independent test of the disks, by a model.

**How it showed.** Another program kept the file systems of two servers full while sharers overwrote. Their journals shrank from 105 MiB to 40 or less, and no overwrite was answered again (P75, P35).

**Cause.** On a full file system the capacity falls to what the store owns, and the journal's limit was a share of that. So the store punched out promised chunks, and at last could not record the end of a log.

**Fix.** The journal keeps what it has of the promised space, whatever the capacity. It also gives nothing back in its first 10 s. A start had the same flaw, since the store acted before it was told of any promise.

**Tests.** `the_journal_keeps_its_promised_space_on_a_full_file_system_also_across_a_start`, and `lab/reproducers/finds/disks/servers_hang_when_another_program_takes_their_logs_space.py`.

**Cost.** None.
