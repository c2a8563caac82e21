# 0573. N573: a fence was said to hold that no server had

**How it showed.** In tests of the manager. `fence_holds`, for which `volume detach` and [its like](0360-commands-that-did-not-wait-for-the-fence.md) wait, was true while the old writer could go on (P39).

- A lost record of the volume turned up just after the detach. The manager then holds the volume's record back until `resume`, but the servers' cursors went past it.
- The servers came back from a manager with a later term, and the revision that they had reached there was above that of the detach.

**Cause.** A server's `durable_through` was taken to cover every record of this state.

**Fix.** The rule of [N540](0540-acknowledged-before-it-was-safe.md): no fence holds while the manager may not sign, or holds the volume's record back, and a server counts only once it has had all records in the present term.

**Tests.** `a_fence_that_is_held_back_for_a_lost_record_does_not_hold` and `what_servers_have_had_from_another_manager_confirms_no_fence` fail at `0551526` and pass with that rule.

**Cost.** A command that waits for a fence as a recovery begins waits for `resume`, and fails after `--wait`.
