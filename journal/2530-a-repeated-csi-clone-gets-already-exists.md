# 2530: A repeated CSI clone gets `ALREADY_EXISTS`

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** A clone's source was deleted, and its name used again. The repeat of the call that had made the clone was then refused (P163).

**Cause.** Since [2503](2503-a-retried-csi-call-succeeds-unconfirmed.md) the driver asks for the clone again, and the name now means other data. That fix stays, since its bug was worse.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/api/a_repeated_csi_clone_fails_once_its_sources_name_is_used_again.py`, which is expected to fail.
