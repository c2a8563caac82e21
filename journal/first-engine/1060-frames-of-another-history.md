# 1060. N1060: lost frames came back, and were replayed into another history

**How it showed.** By reading [N940's fix](0940-a-frame-came-again.md), and then on the fake disk. The journal loses its last frames, and the next start gives their numbers to other writes. After a checkpoint, an old copy of
the file brings the lost frames back. The replay took them for the checkpoint's own. The store then gave version 2 of a block whose version 3 was durable, and suspected no damage. It also kept the extent's summary,
so its member would have found itself equal to its peers, and would not have caught up on the block.

**The cause.** Only saved pages were checked against the frames' marks. The replay went by numbers and boots, and both are used again.

**The fix.** The replay checks that each frame's mark follows from its predecessor's, and that the frame before the head has the checkpoint's mark. A frame that fails is a gap, which the store already survives.

**Why it is safe.** A frame is always written with the mark that follows from the last durable one, or from the checkpoint's. So no crash and no refused write breaks the chain, and `harsh.rs` asserts that they leave no suspicion of damage.

**The tests.** `frames_of_another_history_are_not_replayed_under_a_checkpoint`, `nor_if_the_last_of_its_frames_are_its_own` and `nor_after_a_checkpoint` each fail without the fix.

With the fix, 150 other seeds of each search in `harsh.rs` passed. So did 67 power cuts of real processes with `cuts.py`: 20 plain ones, and 47 with `--garble`, of which 12 came after errors and 10 were at 8+4.

**The cost.** A start computes the checksum of each frame's entries once more. No format changes.

**An attempt to break it.** After each of the 375 crashes of 15 garbling seeds of `harsh.rs`, one frame's header was zeroed too: at the tail, on either side of the head, at the last frame but one, or at random. In 1,352 of 1,364 cases
the replay reached the same end and suspected nothing. The other 12 were all at the last frame but one, and came out the same without the fix.

**Those 12 are no bug.** The probe was made again at the last frame but one, with 40 garbling seeds and 917 crashes. The replay stopped short 19 times. Each time the power cut had torn the last frame's copy of its predecessor's entries,
so both copies were gone, and each time the store reported a gap. In 6 more cases that copy was torn too, and the store reported damage though the replay reached the same end. The other 892 had a good copy, and lost and suspected nothing.
`rot_in_a_header_whose_successor_is_torn_is_reported_as_a_gap` plays the case.
