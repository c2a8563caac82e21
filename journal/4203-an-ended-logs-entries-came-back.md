# 4203: After rot in a journal, an ended log's entries came back

**Found by** an independent test of the write path, by a model, on real processes. It zeroed the pages of a journal that record the end of a log. After that on three servers in turn, each time with the health `ok` again, the volume never opened, and three correct servers were accused.
After it on one server, that server's log was full for good, and one death stopped the guest.

**Cause.** The store replays past a hole, so the old log's rows return beside the newer record. A row's key does not name its log, and `Log::load` took them for the present log's. A closer could neither count such an entry, whose header is wrong, nor pass over it, since its holders never denied it.

| option | verdict |
|---|---|
| Put the log's id into the key | It changes the disk's format, and needs a migration of rows whose log is the very thing in doubt. |
| Drop all of a log's entries when a seat is renewed | A server that has only restarted is seated anew too, and its entries count. |
| Read every entry's header at each start | It doubles the start of a server with full logs. |
| **Read them after a damaged start, and check the header of each entry that a closer fetches** | Chosen. |

The second check serves disks on which 0.3.0 has already left such rows: the close ends, and takes them with it. A row that cannot be read stays, and is never denied, since it may have an acknowledged write. Shared logs get both checks.

**Cost.** A start that has lost rows reads its logs' entries a second time, 64 at once. Nothing changes on the path of a write. Rows that 0.3.0 has left take room in their log until it is next closed.

**Tests.** `a_damaged_start_drops_an_ended_logs_entries_and_keeps_those_that_it_cannot_read`, `a_closer_is_denied_an_ended_logs_entries_and_no_other`, and the story `a_close_ends_beside_three_members_with_an_ended_logs_entries` with the mutant `serves_leftovers`.
