# 2530: A repeated CSI clone gets `ALREADY_EXISTS`

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** A clone's source was deleted, and its name used again. The repeat of the call that had made the clone was then refused (P163).

**Cause.** Since [2503](2503-a-retried-csi-call-succeeds-unconfirmed.md) the driver asks for the clone again, and the name now means other data. That fix stays, since its bug was worse.

**Fix.** The driver has already compared the clone with the call, so it passes over that refusal as it does over a missing source.

**Cost.** Such a clone is confirmed only as far as its size.

**Test.** `lab/reproducers/finds/api/a_repeated_csi_clone_fails_once_its_sources_name_is_used_again.py`.
