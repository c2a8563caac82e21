# A record keeps the bytes that it was signed with

**The problem.** A volume's wrapped key belongs in its signed record, so that a manager with nothing but its private key relearns it. But a signature is checked by encoding the record again. Records and proposals of the last release lie on servers' disks,
in the manager's rows and in back-ups, and a new field would have changed their bytes. More fields are to follow.

| option | cost |
|---|---|
| Raise `Signed`'s format byte, and keep a type for each version. | `Signed` would carry the old bytes, or a way back to them, for records and for proposals. Each further version adds a type and a conversion. |
| Migrate: have the manager sign every record again. | One revision would have two signed forms, and old disks and back-ups would still need the old decoder. |
| Derive each key from the manager's key and the volume's id, and store nothing. | The record must still say whether a volume is encrypted. The manager's key could never be replaced without encrypting everything anew. |
| **Freeze the first version's bytes, and append additions behind a flag.** | One hand-written codec of 90 lines. |

The flag is a spare bit in the byte of `is_deleted`, which an old program parses as a `bool` and so refuses. An addition is left out while its field has the default, so an old record encodes to its old bytes. The manager's rows needed no migration, and the test that pins their hash did not change.
The decoder takes only the one encoding that a record has. `crates/map/tests/first-version.txt` has a record and a proposal that df0ac033 signed.

A clone's record has its ancestors' wrapped keys too, at 64 bytes each. It could have looked them up in their records. But a restored manager may learn a clone before its parent, and a client can check only what its own record says.

**The same trap was in a request.** The manager stores a hash of each API request's bytes with its idempotency key. A new field in `Placement` would have made a `POST /volumes` that is repeated across the upgrade fail as a reused key. So `is_plain` shares a byte too.
For the same reason a creation that makes no choice counts as done by a plain volume. At first it did not, and the CSI driver or a script that repeats its creations would have failed on every volume from before the upgrade.
