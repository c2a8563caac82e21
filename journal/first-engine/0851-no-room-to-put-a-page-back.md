# 0851. N851: a start without room gave up the only good copy of a page

**How it showed.** By reading, and then on the fake disk. A power cut garbles a page, and the file system refuses the start's write of [the saved one](0127-a-garbled-sector.md) for lack of space, as a thin volume can. The start went on, and erased
the saved page. In 160 cuts the store lost 36 acknowledged blocks, and said so.

**The cause.** Such a refusal was ignored, so that a full file system would not keep a store from starting.

**The fix.** After a refusal the start reads the page. It goes on if the slots that the journal cannot restore have the saved bytes, or if the file system says that the page is a hole, which a deletion has left. Otherwise it fails, and the file stays as it is.

**The tests.** `a_garbled_page_is_mended_though_a_start_finds_no_room_to_put_it_back` failed without the fix. `a_start_needs_no_room_to_put_back_a_page_that_is_not_garbled` has the other side.

**The cost.** A server with a garbled page does not start while its file system refuses even an overwrite. `a_store_with_a_garbled_page_starts_without_room_to_mend_it` is expected to fail.

**A page of zeros.** At first any page that read as zeros passed for a hole, and a power cut can leave such a page. `so_is_one_that_is_garbled_to_zeros` lost 146 blocks in 160 cuts. The start now asks with `SEEK_DATA`, and a file system
that cannot tell has no holes. `a_start_needs_no_room_to_put_a_page_back_into_a_hole` fails if holes are not excused.
