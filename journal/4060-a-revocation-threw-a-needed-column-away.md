# 4060: A plain `revoke` threw the last needed column away

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** One server missed a write, and the host died. A second lost its disk, and was removed with `--force`. A third was revoked by mistake, and returned with a new key. It deleted its parts, and the write was gone.

**Cause.** While a group is replacing one member, it could drop a second at once if that had the intent `Abandon`. A revocation sets that too. The check that m others are whole knows only of committed data.

**Fix.** That takes `is_given_up`, which only `server remove --force` sets. The same goes for dismissing a former member that is down in favour of a failed joiner.

**Cost.** A revoked server in a group that is already replacing another keeps its seat until that ends, or until an admin gives it up. The revocation is unconfirmed for so long.

**Tests.** `a_server_that_is_only_revoked_keeps_the_last_column_of_a_write`, and the mutant `revoked_is_given_up`.
