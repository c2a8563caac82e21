# 1245. N1245: a start kept a piece that nobody would remove

**Fixed.** It cost only space. It came with [N1240's fix](1240-a-passing-read-error.md), and was found in an attempt to break that.

**How it showed.** A failed read lost a record until the next start. The same version was prepared again, and its piece was spilled. The next start read the record, which held its piece, and hid the spilled copy from the member.
That copy stayed until the block changed. So did that of a trim.

**The cause.** A start took every spilled piece of a committed version for *stranded*, that is, for one that its commit could not read. Such a piece goes with its rebuild, but the member rebuilds neither a held piece nor a trim.

**The fix.** A start strands only a piece that has data, and whose record does not hold it. The member removes the others.

**The tests.** `a_start_strands_no_piece_that_its_record_holds_or_does_not_need` failed without the fix.

So did the two new searches in `failed_reads.rs`. They fail all reads or those of one page, at random moments and during starts, with kills, power cuts and a full file system. Their caller prepares, commits, trims, rebuilds,
quarantines and discards as a member does. They check each answer, that a passing error costs no spilled piece, that the member knows of every piece that must go, and that the retries end.
With this fix and [N1246's](1246-a-stranded-piece-and-a-quarantine.md), 600 other seeds of each passed. They do not run a real member.
