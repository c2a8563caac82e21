# 0156. H16: a crash left a committed piece in quarantine

**How it showed.** A member on a stale disk adopted a version whose piece it had quarantined, and crashed. It then said that it was in sync, but no Fetch
got that piece, and a peer that needed it never rebuilt its own.

**Cause.** A commit sets the record, and removes the entry of quarantine in a second change. At a start, such an entry was dropped only if a *higher*
version was committed.

**Fix.** It is also dropped if that very version is committed (`VersionTable::new`). That costs nothing.

**Test.** `hidden_piece::a_piece_that_was_committed_out_of_quarantine_is_served_after_a_crash` fails without the fix.
