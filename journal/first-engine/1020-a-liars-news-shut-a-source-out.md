# 1020. N1020: a liar's news kept a source from standing in

**How it showed.** In two stories at 4+2. One member is dead and one lies while a third is replaced, so the joining member needs its [source](0153-a-move-that-stopped-a-group.md). Just after each of the source's answers, the liar sends
another listing, or a page and a new notice. The joining member never caught up, and no read could end. No answer was wrong.

**Cause.** [N931's fix](0931-old-answers-in-a-long-catch-up.md). Any peer's news withdrew the source's answer altogether. A server reads all its links before it compares anything, and then works in one group only. So a liar that keeps sending gets in between.

**Fix** (`member/witnesses.rs`). News only keeps its own sender from counting together with that answer of the source's.

**Why that is safe.** The source still counts only with answers that came before its own. Those would have been enough under the old rule, had the news come a moment later.

**Tests.** `old_answers::a_liars_notices_do_not_keep_a_source_from_standing_in` and `nor_do_its_listings` failed before the fix. The mutant is `news_shuts_sources_out`. Stories had not shown it, since their servers work after every
single message, unless they are `put_under_load`.

**Cost.** None. No format changes.
