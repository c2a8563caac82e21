# 2024: A close makes holes of written zeros

**Found by** two independent tests, of sharing and of recorded requests, by models.

**How it showed.** A write over zeros that were stored with `NO_HOLE` got ENOSPC, if single sectors of them had been written in shared mode.

**Cause.** The close made a hole of each partly changed block that came out as zeros. A holder never looks at the bytes.

**Fix.** Nor does the close. A block is a hole only if none of its sectors was last written in that log, and it keeps no sector of stored data. Zeros that are written to a hole now take space in both modes.

**Test.** `a_sharers_write_makes_no_hole_and_its_trim_fills_none`.
