# 0126. L26: a standby reads A, and later a dead holder's B

**How it shows.** A holder dies while its Commits of B are on their way. A standby reads A, the Commits arrive, and the standby takes over
and reads B. The history is linearizable, since B was in progress. But the same client has seen the block change without a write of its own.

**The first argument, and its gap.** If the holder is only slow, B is acknowledged, and everybody else receives the same messages. So the
second read must return B. That is right, but it assumes that the *first* read returns A, and it need not. B is pending at m correct members
by then, so a standby that returned a block only when m members have nothing pending would wait, and read B.

**The whole argument.** If the holder's Commits are lost, B stays pending, its secret is gone, and only a writer can remove it. The standby
cannot tell that from Commits that are late. So it either returns A after some time, and later Commits bring the change, or it waits until
the manager has fenced the holder. No rule gives both this guarantee and reads that end while no manager runs (P7, P43). A limit on the wait
only moves the problem to later Commits.

**State.** Open, and nothing is changed. The rule that waits was not built. It would make a standby's read hang beside a holder that is
dead, paused or lying, and starve on a block that is written all the time. What it would prevent needs a source that dies with a write in
flight, while QEMU drains its writes before the switch-over, or a guest that is booted from a standby, which GUESTS forbids.

**Tests.** `standby_and_a_dead_holder::a_dead_holders_write_does_not_appear_over_what_the_standby_has_read` is expected to fail. Its two
controls are the two other schedules.
