# 4052: A repeated set was "done already", and was never taken

**Found by** an independent test of back-ups, by a model.

**How it showed.** A repeated `snap create` of a pending set exited with 3. The set was called off 15 s later.

**Cause.** The answer rested on the names alone, while that for a single snapshot asks whether it is taken.

**Fix.** Each member must be taken, and its volume's name confirmed.

**Cost.** None.

**Tests.** `a_set_that_is_pending_does_not_pass_for_done`.
