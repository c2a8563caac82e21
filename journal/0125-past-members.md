# 0125. L25: past members answer a client that has an old record

**How it showed.** In the simulator, four servers of a 4+2 group are drained while a holder is idle and does not hear from the manager. Their keys are stolen later. The holder
then reads zeros after its own acknowledged write, while all six present members are correct.

**Why no full cure exists.** Compare two runs. In one, no move is made, the manager is down, and the four servers say what they say. In the other, they have been drained, and the thief
sends the same messages. A client that hears neither the manager nor a member that stayed gets the same input in both. In the first run it must answer, since it has a quorum and needs no manager.
So it answers in the second. The thief knows all that the servers knew, so no exchange can tell the two apart. Only two things can: a clock, or a key that no longer exists.

- A lease on the records would stop every guest whose manager is away for longer than the lease, which the design rules out.
- To wait for more members does not help. To wait for all n gives up every dead server, and fails all the same once all n have been replaced.
- Destroying keys helps only against servers that were correct when they left. That is the case of the test, so it was done.

**What was done.**

- `server remove` waits until every client that has opened a volume in one of the server's former groups says that it has the present records. A gateway says so with each watch, and
  the library with each refresh. That the manager has sent them is not enough, since the response may be lost.
- The manager retires a removed server's key, and refuses it with `Removed`. The server then overwrites its key file in place with a fresh key, also if it hears this only at a later start.

**Tests.** `a_drained_server_is_removed_only_when_its_clients_say_that_they_have_the_new_records`, and on real processes
`a_server_is_removed_only_when_every_client_has_heard_and_then_destroys_its_key`.

**What is left,** for which `past_members_cannot_answer_a_client_with_an_old_record` is expected to fail: servers that were compromised before they were removed, or whose key was copied; servers that have left a group
and are still in the cluster; and a forced removal of a server that never runs again. A removed process keeps its key in memory until it is stopped. An SSD or a copy-on-write file system may keep the overwritten bytes.
Several processes that share one node's key count as one client. A *server* that starts from an old disk, and hears no present member and no manager, can be misled in the same way.

**Cost.** `server remove` takes up to two minutes beside a library client. It waits for a host that is down, lies or has closed its volume, until that is detached or the admin uses `--force`. A removed server's key cannot be registered again.
The server's unit may write its key file. In the control protocol, `Serving` and `Refresh` have a revision, and there are two more kinds of refusal.

**Tests that changed.** `every_original_server_is_drained_and_removed_and_a_client_with_the_old_map_finds_its_way` and torture's drain now remove the drained server with force. That does at once what the plain
removal did before, so their clients are still left with old records. All their checks are as they were.
