# 2318: While a full server sheds shards, one dead server stalls overwrites for a minute at a time

**Found by** an independent test of the disks, by a model.

**How it showed.** A server was added beside a full one. While the shards moved, a third server died. Overwrites then stalled for a minute at a time (P7, P35, P27).

**Cause.** A moving group's quota rises with the room of its present members. The former member counted that quota as its own promise, though it gets no new segment. So it took its disk to be
overcommitted, and refused the Puts of its other groups.

**Fix.** A former member counts only the parts that it stores. The manager still counts the whole quota against it, which errs on the safe side if it is reinstated.

**Tests.** `a_former_member_is_promised_no_more_than_it_stores`, and `lab/reproducers/finds/disks/overwrites_hang_while_a_full_server_sheds_shards.py`.

**Cost.** A former member keeps no space ahead for a holder that has not heard of the move.
