# 2530: A repeated CSI clone gets `ALREADY_EXISTS`

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** A clone's source was deleted, and its name used again. The repeat of the call that had made the clone was then refused (P163).

**Cause.** Since [2503](2503-a-retried-csi-call-succeeds-unconfirmed.md) the driver asks for the clone again, and the name now means other data. That fix stays, since its bug was worse.

**Open.** We let the driver pass over that refusal, and [took it back](2704-a-csi-clone-of-another-source-succeeded.md). A clone does not keep its source's deleted names, so the repeat cannot be told from a call with another source.
Keeping them would change the manager's format. Kubernetes names volumes and snapshots by UID, and uses no name again.

**Test.** `lab/reproducers/finds/api/a_repeated_csi_clone_fails_once_its_sources_name_is_used_again.py`, which is expected to fail.
