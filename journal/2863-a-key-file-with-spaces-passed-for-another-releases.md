# 2863: A key file with spaces passed for another release's

**Found by** an independent test of the clients, of outside software or of the upgrade, by a model.

**How it showed.** A key file with spaces at its lines' ends was said to be another release's.

**Cause.** Only the whole text was trimmed.

**Fix.** Each line is.

**Test.** `a_key_is_private_and_never_overwritten`.
