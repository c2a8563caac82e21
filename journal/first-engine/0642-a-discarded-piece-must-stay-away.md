# 0642. A discarded piece must stay away

The simulator's disk may bring any removed piece back at any later crash. In a variant of the stories of [N552](0552-a-source-on-a-stale-disk.md), that let a dead write escape a close. Server 0 hears that it is dropped, and discards its piece
of B. A close misses B, as it may. The server is given its old position, which is not stale since it had nothing left, and crashes. It then serves B again, as a member or as a source.

The real store does not do that. It logs the removal of every durable piece, and the server's new record of the group is a later change. But neither the contract nor a test said so.

**Now** the contract does, and the store's tests of power cuts demand that no removed piece is back in the prefix that is found. They passed at once. The simulator's disk is as harsh as before, so the variant is not kept. A random
seed that met this schedule would raise a false alarm. None has been seen to.

**A check that is stricter** than N552 had left it. `check_closed_block` overlooks a returned source only if it is in its old position, since only such a one denies its pieces.
