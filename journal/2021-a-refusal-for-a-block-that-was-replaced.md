# 2021: A refusal for a block that was replaced already

**Found by** the same reading as [journal 2020](2020-a-refused-write-shows-through-a-merge.md), and then shown by a test.

**How it showed.** A large write is slow. The guest writes a sector of its first block, reads the large write's bytes in the others, trims the block, and begins to write it once more. The holder is deposed, and the disks fill.
When there is room again, the large write's bytes are back.

**Cause.** The last write was refused, and every interrupted change of that block shared the refusal. So the large write counted the block as left to do.

**Fix.** At a deposition, a change's ticket gives up the blocks that have a later acknowledged change. It costs one look at the buffer for each interrupted piece.

**Test.** `a_block_of_a_refused_write_that_has_been_read_and_trimmed_is_not_written_again`, and the mutant `refuses_replaced_blocks`.

Independent tests by models had found the plain form, in which the gateway repeats a whole request. Their three scripts hold since a request keeps its progress ([journal 1780](1780-a-review-of-snapshots-and-clones.md)).
