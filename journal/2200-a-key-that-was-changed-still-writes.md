# 2200: A key that was changed still writes

**Found by** two independent tests by models, of sharing and of the guards against faulty peers, on real processes.

**How it showed.** A sharer's old key overwrote an acknowledged write after the change of that key was confirmed. That took the leaked key and its grant, and a lying host with any attachment to the volume, even a read-only one.

**Cause.** The change of a key only fenced the log. The attachment and the epoch of grants stayed, so every later log honoured the old key's grant. Servers check revocations for the caller, and not for an entry's author.

**Fix.** The fence also voids the old key's grants, in each volume that the node may write. At first a new epoch did that, which caused entry 2394. The change is confirmed only once those fences hold. A check of authors at the servers would not do, since readers must judge alike.

Removing or revoking a node ends its attachments, which has always voided their grants.

**Test.** `a_reader_cannot_write_with_a_sharers_key_that_was_changed`.

**Cost.** The change stays unconfirmed while one of those logs lacks a quorum.
