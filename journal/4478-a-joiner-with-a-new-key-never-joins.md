# 4478: A joiner with a new key never joins

**This bug is open.** No fix was tried.

**Found by** an independent test of the write path, by a model. During a drain, the server that took the shards passed `can-stop` and got a new key. The moves did not end, and when one other server died the guest's writes hung.

**The cause** (only read, and not proved). The old key's seat is replaced only once the move has ended, and the move waits for the joiner to be whole. But its peers refuse the new key, and it signs nothing. By reading, the manager gives the joiner up after 20 minutes, which nobody waited for.

**The proposed fix.** Have `can-stop` and `token new-key` refuse a member of a group that is moving, or let a seat get its new key during a move.

**The test.** `a_joiner_with_a_new_key_never_joins.py`, in `lab/reproducers/finds/open/`.
