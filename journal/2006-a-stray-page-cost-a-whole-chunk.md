# A page that had gone astray cost a whole chunk of the journal

**Found by** the store's own test of every kind of harm to every page, once a new record had shifted the pages.

**How it showed.** A newer chunk's page was put in place of a chunk's first page. The start reported a loss, rightly, but had dropped all of that chunk, and so revived rows.

**Cause.** A start asked only a place's first page, or its newest, which chunk the place holds.

**Fix.** Places that claim the same chunk are read whole. That alone was not enough, since the stray page is then still the newest. So a chunk that is in use and seems to be nowhere gets the place that has most of its pages.

**Test.** `whatever_happens_to_a_page_no_read_is_wrong_and_no_row_goes_silently`, unchanged.

**Cost.** A start that misses a chunk reads the doubtful places once more.
