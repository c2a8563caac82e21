# 4212: A stale note of the writer refused the only guest

**Found by** an independent test of the upgrade, by a model, before any release had it. A gateway went back to 0.3.0 and forth again by reloads. Meanwhile the disk passed from one running process to another, whose writes then got EPERM.

**Cause.** Release 0.3.0 leaves [the file that names the writer](4202-a-twin-took-the-disk-after-a-restart.md) alone, and the successor believed that file before its predecessor.

**Fix.** In a reload, the predecessor's word replaces the file. The same three steps by restarts still leave the old writer its place until it exits, or the volume is attached anew.

**Test.** `a_predecessors_word_outweighs_the_file`.
