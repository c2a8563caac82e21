# 1280. N1280: a start that could not read a saved page gave it up

**How it showed.** By reading, and then on the fake disk. A power cut garbles a page, and the next start fails to read a page of [the double-write file](0127-a-garbled-sector.md). The start went on without the saved copy, which it then erased
or wrote over, though the next read would have worked. In 160 cuts the store lost 97 acknowledged blocks if the unreadable page was the file's first, and 41 or 62 if it was one of the next two. It said so, and gave no wrong answer.

**The cause.** The error was only counted. An unreadable page looked like one that was never written.

**The fix.** After such an error the start puts back what it could read. It then checks the clean slots in the pages that a write in place may have touched, which are those from the first dirty slot of a cell to its last. If one of them
fails its checksum or cannot be read, the start fails, and the file stays as it is. After a gap in the journal no saved page counts, so nothing is checked.

**The tests.** `a_garbled_page_is_mended_though_a_start_cannot_read_its_saved_copy` failed without the fix. `a_start_need_not_read_a_saved_page_that_is_not_garbled` has the other side.

**The cost.** A server does not start while a page of that file is unreadable and such a slot is damaged, even if rot did that. `a_store_with_a_garbled_page_starts_though_its_saved_copy_is_unreadable` is expected to fail. The error says to remove the file,
which costs only the damaged blocks (`a_store_that_cannot_read_a_saved_page_starts_once_the_file_is_removed`). A start without a read error does nothing new.

**An attempt to break it.** A second reader lost no block when the start that misses a page goes on until the next power cut (`no_block_is_lost_if_the_start_that_misses_a_page_goes_on_until_the_next_power_cut`).
But the cost needs no power cut. A kill, a bad page anywhere in the file and one rotten slot near a block in the journal are enough, and such a server used to start and repair itself.
`so_does_one_with_a_rotten_slot_beside_a_block_in_its_journal` is expected to fail. Either kind of rot alone stops no start, and after a clean stop both together do not. The fix stays: one power cut can garble the same block on several servers, and a start
cannot tell a garbled slot from a rotten one. A server that waits loses nothing.

**No bug.** A start that cannot erase the file was suspected of letting a stale page come back. That was [N850](0850-a-saved-page-outlived-its-frames.md) and [N940](0940-a-frame-came-again.md), and nothing relies on the erasing now.
