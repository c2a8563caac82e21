# 4088: One stray object hid all later back-ups

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** After a stray manifest with the number 4294967295, each back-up succeeded under a number that nothing listed.

**The cause.** The next number followed the highest name in the listing, which anybody can choose, and names are read up to 32 bits.

**The fix.** The count goes on from the last sealed manifest, and only steps over unreadable ones that follow it at once. A number beyond 32 bits is refused.

**The cost.** What 0.3.0 has stored beyond that number stays unlisted, since its age among the others is unknown.

**The test.** `a_stray_manifest_hides_no_later_back_up`.
