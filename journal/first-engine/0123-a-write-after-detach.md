# 0123. L23: a write was acknowledged after `volume detach` had returned

**How it showed.** Once in 40 tries under load. `lab/reproducers/write_after_detach.py` makes it certain, by delaying what the manager sends to the servers and to the gateway.

**Cause.** The command returned when the manager had signed the new fence. The servers and the gateway heard of it a moment later, or much later if their links were slow.

**Fix.** A server's report already says through which revision it has had its records. A volume's view now says `fence_holds` when 3f+1 members of each of its groups, joiners aside, have had its newest record. Then 2f+1
correct members refuse the old writer, and even a Commit needs all but 2f. A first version asked for 2f+1, which beside a liar stops only writes that have no tags yet. `volume detach` waits for that, and so does `volume attach --force` to a library client. An attach to a gateway waited only for the gateway to serve, which is [not enough](0360-commands-that-did-not-wait-for-the-fence.md).

**Tests.** `write_after_detach.py`, for both commands, fails without the fix and passes with it. `a_fence_holds_only_when_too_few_members_are_left_for_a_commit` fails with 2f+1.

**Cost.** A detach takes one exchange with the servers longer. It fails after 60 s if fewer than 3f+1 members of some group can be reached, though the attachment has ended; `--wait 0` does not wait. The view of a volume has one more field.

**Limits.** A write that the servers had finished before the fence may have its reply still on the way to the guest. The library's `ManagerClient::detach` does not wait: its caller reads `fence_holds`.
