# 0125. L25: past members answer a client that has an old record

**How it showed.** In the simulator, four servers of a 4+2 group are drained while a holder is idle and does not hear from the manager. Their keys are stolen later. The holder
then reads zeros after its own acknowledged write, while all six present members are correct.

**Why no cure exists that keeps the other promises.** Take any protocol, with or without clocks, that keeps these two:

- **Service.** A client that reaches its group's members is answered, however long it and they have heard nobody else (P43).
- **Repair.** The manager replaces members, one after another, though some attached client is silent (P24 and P27; and P10, since a lying client can be silent at will).

A client C has read a block as zeros, and then sleeps. Compare two runs.

1. The manager is down, as is everyone but C and the members, and nothing changes. After some time T, C reads the block. By *service*, it returns zeros on the word of the n members in its record.
2. The manager runs, and C hears only the servers in its record. By *repair* it has replaced all n members by some time, which we take for T. Another client writes the block at the new members, and is acknowledged. The old members, which are by now none of the block's
   servers, lie: they run on from copies of their state before the moves. C reads at T.

C has the same state, the same clock and the same messages in both, so it returns zeros in the second too, where no member is faulty. That breaks P1. The choice of quorum plays no part. With the present one, m past members are enough, or m-f beside f liars.
`a_client_must_believe_m_members_of_its_record` and `a_client_cannot_tell_them_from_m_past_members` play the two runs with m. A holder that remembered its own writes would catch the schedule at the top, but not this one.

So a cure must give up one of the two. Destroying keys escapes the proof only for servers that were correct when they left, which was done.

**To give up repair was tried.** While at most m-f-1 members of a client's record have left, they and f liars are too few to answer it. So the planner was made to hold any further move of a group until all its clients had confirmed a newer record.

- Beside one attached host that was silent, five servers of a 4+2 group died in turn, five minutes apart, each with a spare ready. Two were replaced. The fourth death stopped all writes, and the fifth left three members, and so lost the data.
  One hostile or dead host could do that to every tenant of its groups.
- `every_original_server_is_drained_and_removed_and_a_client_with_the_old_map_finds_its_way` had not ended after 270 s. To hold only drains and rebalancing would thus still break P27, and would leave L25 for servers that were replaced while they were down.

That turns a wrong answer which needs m-f or more past members to lie into a loss of data which needs no lying server, and it was dropped.

**To give up service** means a lease: a client that has not heard the manager for a time L stalls. The fourth promise allows a stall, but a lease alone is no cure, since the second run can be played within L.
It is one only if the manager also lets no more than m-f-1 members leave a group within L, beside a silent client. That is the rule above, with a limit of L on each wait. With a short L, every guest of the fleet
stops whenever the manager is away for that long, which a restore always is. With a long one, a silent host holds up repair for that long, as above. So it breaks both promises in part, and was not built.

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
