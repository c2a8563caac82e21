# 2645: A dead host's stalled writes limited its successor

**Found by** a review, by a model ([1990](1990-the-open-bugs-at-the-swap.md)).

**How it showed.** Beside 4,096 stalled writes of a dead host, a new connection had one write in flight at a time.

**Cause.** The volume's limit on writes counted those of all its connections alike.

**Fix.** A connection does not count the writes that were in hand when it opened the volume, up to 4,096.

**Cost.** A volume can have twice as many writes in hand, with which each new one is compared.

**Test.** `a_dead_hosts_stalled_writes_do_not_limit_its_successor`.
