# 2602: A sharer's large write starves behind its small ones

**Found by** an independent check of clients' records, by a model, on real processes.

**How it showed.** On full disks, an overwrite of 8 MiB had not ended after 134 s and 2,000 later writes of the same sharer. Alone it took 8 s (P7, P35).

**Cause.** All waiting writes offer entries to each new log, far beyond the writer's share, and the close drops most. A large write then repeats its pieces one at a time, and each competed afresh with all newer requests.

**Fix.** A change whose entries two closes have dropped is senior, and the sharer's later changes wait until it has ended. One that lacks room on the disks loses that rank, so overwrites still pass a write that waits for room.
The script's large write then took 5 s, as it did alone, and 17 others overtook it.

**Cost.** The later writes wait for that long.

**Test.** `a_large_write_that_takes_many_logs_ends_beside_a_stream_of_small_ones`, and `lab/reproducers/finds/sharing/a_sharers_large_overwrite_starves_behind_its_small_ones.py`.
