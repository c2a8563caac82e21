# 0134. S4: one host made the manager abort at every request for its metrics

**How it showed.** A tenant calls its volume `recovered-volume-4`. After a restore its host proves that name before volume 4 is relearned, which then gets the same name. One volume is
out of reach of every command, and the count of healthy volumes overflows, which aborts the manager. The names are stored, so a restart does not help.

**Cause.** Nothing kept the names that a recovery makes for itself.

**Fix.** Neither `volume create` nor a host's proof may give a volume a name that begins with `recovered-`. The metrics subtract with saturation.

**Tests.** `control_plane.py twin-names`, and `no_volume_takes_a_name_that_a_recovery_needs`. The script goes on with another name if `volume create` refuses that one. A host that makes the name
up is the subject of [0133](0133-proofs-of-attachments.md).

**Cost.** A prefix of names is reserved.
