# 4090: A bucket's reply crashed the service, or took all its memory

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** An error for an unknown key in the reply to a deletion made the service panic. An endless listing grew it without bound.

**The cause.** The S3 client unwraps there, and collects all pages. By reading, it also allocates whatever length a reply announces, and computes with a `Content-Range` unchecked when it resumes a body.

**The fix.** Objects are deleted one by one. Listings are read page by page, with limits on pages, strays and what is kept. The client gets each reply whole, cut to the length that a true one can have, so it never resumes one.

**The cost.** One request for each deleted piece, 16 at a time.

**The test.** `an_endless_listing_is_refused`, `an_endless_object_is_cut_short`, and the fuzz target `backup`, which now chooses whole replies to the real client.
