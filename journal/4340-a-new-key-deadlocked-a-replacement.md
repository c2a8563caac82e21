# 4340: A server with a new key deadlocked a replacement

**Found by** an independent test of the log, and one of the manager's fixes, by a model.

**How it showed.** A joiner got a new key during a drain. The drain never ended, and writes hung beside one dead server. Or a server that was revoked by mistake returned with a new key and the column that a replacement needed (4060). That stayed at 0%, and the write on four columns. 0.3.0 has the same fault.

**Cause.** A new key got its seat by a replacement, and a group makes one at a time. Peers refuse the new key under the old seat, so each waited for the other.

**Fix.** During a replacement the server is reseated at once, and its old seat goes among the record's `abandoned`, as that of a reinstated member does. It never leaves the members, so it discards nothing, and its old receipts count as long as the former member's. No format changes.

**Cost.** The epoch rises, so the replacement needs one more commit of each volume. Each change takes one of the record's 16 places. With all taken it waits as before.

**Tests.** `a_new_key_gets_its_seats_while_a_member_is_being_replaced`, and the mutant `new_key_waits_for_move`.
