# 4044: One server's word, or one host's, purged the trash

**Found by** an independent test of the manager, and one of liars, by a model.

**How it showed.** A server that came back with a tiny `capacity_bytes` had the whole trash purged at once. So did a holder that stored nothing, and asked for more room than the disks had.

**Cause.** The fill of any one server was a reason to purge. And every call of `reclaim` could mark a server as starved: for a bare claim of a need, for a server that had shrunk, and even for the leaver of a move.

**Fix.** A fill counts only if more than f members of a group have it. `reclaim` only recalls loans. The trash is called on for a need only while the volume has less than twice what it stores and 64 MiB more, and for a rebuild only if more than f servers lack room.

**Not chosen.** The bound that recalls use allows an empty volume only 2 MiB. A correct guest's first write of 32 MiB would then get ENOSPC beside a full trash.

**Cost.** On unequal disks, the trash can keep one server above 80% until a write needs the room. A rebuild with at most f possible targets waits for an admin to purge, and the status says so.

**Tests.** `one_servers_word_on_its_disk_purges_nothing`, `one_hosts_word_on_its_need_purges_nothing`, `a_write_gets_the_trashs_space_on_a_server_that_alone_is_full`, and the mutants `one_server_fills_the_disks` and `purges_for_any_need`.
