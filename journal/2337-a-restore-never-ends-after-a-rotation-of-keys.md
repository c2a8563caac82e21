# 2337: A restore never ends after a rotation of keys

**Found by** an independent test of the manager and its restores, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_restore_never_ends_after_a_rotation_of_keys.py`. **Hang.** P85, P88. **Plain use, and the loss of the manager.**

- **Trigger.** After the back-up every server's key is changed, and then any other key is changed or revoked (here the gateway's).
- **Seen.** All servers run, and none is ever heard. `resume` fails, and the guest stalls at the end of its quota. `resume --force --manager-key` leaves all servers down, and cuts the guest off.
- **Cause.** A new key is enrolled only once the old one is known as revoked (`crates/manager/src/registry/relearning.rs:70`). Unasked, a server shows only its *newest* revocation
  (`crates/control/src/revocation_list.rs:46`). The manager asks for the others only in answers to servers that it knows (`crates/manager/src/recovery.rs:224`).
- **Showed** 3 of 3. Control, the gateway's key first: 0 of 4.
- **Fix.** Have a server always show the revocations of its own former keys with its enrolment, or give enrolments a revision.

**Test.** `lab/reproducers/finds/manager/a_restore_never_ends_after_a_rotation_of_keys.py`, which is expected to fail.
