# 2337: A restore never ends after a rotation of keys

**Found by** an independent test of the manager and its restores, by a model.

**How it showed.** After the back-up, every server's key was changed, and then another key. All servers ran, and the restored manager heard none. `resume` failed, and the guest stalled at the end of its quota.

**Cause.** A new key is enrolled only once the old one is known as revoked. Unasked, a server showed only its newest revocation, and the manager asked only the servers that it knew.

**Fix.** Each report also shows the revocations of the server's own former keys. The manager takes a report's revocations first, then its enrolment, and then its other records.

**Cost.** A report carries one revocation for each former key, up to 128.

**Tests.** `a_restore_ends_after_a_rotation_of_all_keys`, and `a_restore_never_ends_after_a_rotation_of_keys.py`, which failed 2 of 2 times just before the fix.
