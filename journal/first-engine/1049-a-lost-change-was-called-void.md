# 1049. N1049: a command was called void, though it had taken effect or later did

**How it showed.** By reading, and then in tests of the manager.

- One server has a `volume detach` or a `revoke`, and is away when a manager on an old copy is asked about it. The command said "not in force". That server came back, and the host was fenced.
- The response to a `volume delete` is lost with its manager. A recovery finds the deletion, and the command then repeats its request. It said that it "did nothing", and the volume was deleted.

**Cause.** The manager took what its state lacks for something that has not happened. Only for a deletion does it [sign a record that settles that](0954-not-in-force-rested-on-promises.md).

**Fix.** It says that the outcome is unknown, and that the command should be run again, which settles it. "Did nothing" is kept for a request that began in the manager's own term. The answers' kinds, and so the exit codes, are as before.
A lost change can still take effect later. To rule that out, the manager would have to ignore a fence or a revocation that it has signed.

**Tests.** `a_change_that_may_turn_up_is_not_called_out_of_force` and `a_repeated_deletion_that_took_effect_is_not_said_to_have_done_nothing` fail without the fix and pass with it.
`a_request_that_is_overtaken_within_a_term_is_said_to_have_done_nothing` has the exception. The command's own sentence, for a host that it finds attached again, has changed likewise, and has no test.

**Cost.** A request that is overtaken across a plain restart of the manager is told "unknown" too.
