# 0850. N850: a saved page outlived its frames, and an old version came back

This was caused by the fix of [L27](0127-a-garbled-sector.md).

**How it showed.** By reading, and then on the fake disk. The journal loses some frames to rot. The next start does not erase the double-write file: the file system refuses that write, or the file cannot be read, or an old copy of it comes back.
Later writes get the numbers of the lost frames. A start then takes those writes for older than the saved page, and puts the page back over them. After three writes a slot's counter has come round, and the store gave the old version without a word.

**The cause.** A page said when it was saved only by the number of a frame, and a store that has lost frames uses their numbers again.

**The fix.** A page also has a mark of the last durable frame. It counts only if the replay finds that frame under that number. Nothing relies on the erasing any more.

**Why it is safe.** If the replay finds that frame, the store has never gone back behind it, since a frame is only ever followed by higher numbers. So every record since the saving has a higher number, and the old rules see it.
No page that is needed is refused: its job pins that frame or an earlier one, and the successor of a rotten frame repeats the mark. The mark was at first the frame's boot XOR the checksum of its entries, which
[another frame could have too](0940-a-frame-came-again.md).

**The tests.** `a_saved_page_that_a_start_could_not_erase_is_not_put_back_over_later_writes`, `nor_one_that_a_start_could_not_read` and `nor_one_that_comes_back_with_an_old_copy_of_its_file` each gave the old version without the fix.
`no_fault_of_the_double_write_file_alone_loses_a_block` brings old, mixed, rotten and shifted copies of the file, and refuses its writes. It passed before the fix too.

**The cost.** The format became `slots-7`, and older disks are refused untouched. If the last frame rots and a power cut garbles a page as well, that page is no longer mended, and its blocks are lost.
