# 2464: A reader took a busy manager for an absent one

**Found by** an independent test of the fix of [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md), by a model, on real processes.

**How it showed.** A dead sharer's write appeared after a read had missed it, with the manager up and no liar. Either 128 volumes needed a close at once, or the manager heard too few members to begin one.

**Cause.** A reader passed over an entry in doubt once the close had not begun for three seconds.

**Fix.** It does so only when no manager has answered for three seconds.

**Cost.** While a manager answers and cannot close the log, such a read waits for the close or for the missing member.

**Tests.** `a_dead_sharers_write_appears_when_many_volumes_need_a_close.py` and `a_dead_sharers_write_appears_beside_two_bad_links.py`. The second now heals its links after seven seconds, and not only after the read.
