# 2525: A restarted gateway takes back another tenant's volume

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** A host was down during a restore, so its volume looked detached, and was renamed into another tenant. The host then claimed it, and the first tenant's URI wrote there (P169).

**Cause.** Since [2142](2142-a-restore-after-anothers-change-of-key.md) a gateway can claim after a restart. Only an attach or a detach ended what a lost manager had given out.

**Fix.** A volume that leaves its tenant loses such attachments too.

**Cost.** None.

**Test.** `lab/reproducers/finds/api/a_restarted_gateway_takes_back_a_volume_of_another_tenant.py`.
