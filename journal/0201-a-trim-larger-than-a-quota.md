# 0201. The simulator still sends no trim that is larger than a small quota

That exception was taken out for a trial. The ordinary seeds passed (10,000 at 4+2, and 1,000 at 8+4). Beside liars that repeat one refusal, seed 3000000033
did not: with a quota of 16 KiB, a host that had begun a trim over three extents had a call that never ended. The first 100 of those seeds pass with the
exception. The cause was not looked into, and the exception stays.
