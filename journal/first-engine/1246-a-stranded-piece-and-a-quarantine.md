# 1246. N1246: a quarantine removed a stranded piece

**Fixed.** It was left by [N1240's fix](1240-a-passing-read-error.md), and was found in an attempt to break that.

**How it showed.** A commit could not read its spilled piece, so the store kept that piece aside. The block was then made unwritten, as a member does to quarantine a version, and the piece was removed. A held piece survives that,
since its version may be committed again.

**The cause.** Any other record made a stranded piece obsolete, even a lower one. `remove_piece` also removed it, though that call must leave a committed version alone.

**The fix.** Under a lower record a stranded piece becomes a noncurrent one, and until then `remove_piece` leaves it. If the record itself is lost, any other record still removes the piece, as it would one in the slot.

**The tests.** `a_stranded_piece_outlives_a_lower_record_as_a_held_one_does` and `read_errors_that_pass_cost_no_spilled_piece_and_leave_none_behind` failed without either half of the fix.
