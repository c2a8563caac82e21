# 1247. N1247: stranded pieces held up their own rebuild

**Fixed.** It came with [N1240's fix](1240-a-passing-read-error.md), and was found in an attempt to break that.

**How it showed.** On a full fake disk, a volume's overwrites were spilled up to its allowance, and then committed while all reads failed. The store kept their pieces. From then on it said that the volume was overdrawn, which a member
asks before each rebuild. The member would have stayed out of sync, and refused that volume's writers, until those blocks were changed or moved.

**The cause.** Stranded pieces count against their volume's allowance as abandoned ones do. But no collection removes them, since they are not pending. Their rebuild does.

**The fix.** The allowance holds up no rebuild of a volume that has a stranded piece. A rebuild must still have room for its block, and a stranded piece has that reserved. Writers are charged as before.

**Its cost.** Meanwhile the volume's other missing pieces are rebuilt too, in spite of its allowance.

**The test.** `stranded_pieces_do_not_take_the_room_for_their_own_rebuild` failed without the fix.

**An attempt to break it** found no way to overfill the disk. Each rebuilt piece must still pass the bound on the growth of cells, and a piece for a Vouch is pending, so it is still charged to the allowance.
`a_stranded_piece_does_not_let_its_volume_overfill_the_disk` keeps one piece stranded on a full disk, and rebuilds pieces of twice the length until that bound refuses them. It does not run a real member.
