# 2466: A correct reader starved a sharer on slow links

**Found by** an independent test of the fix of [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md), by a model, on real processes. That fix caused it.

**How it showed.** A writer reached two members at once, and four after 1.3 s. Another host polled the block, and the write had not ended after 59 closes.

**Cause.** The reader had each log closed after a second of doubt, and each close dropped the entry.

**Fix.** That time doubles with each log in a row that the client has had closed for a doubt, up to 32 s.

**Cost.** A liar that leaves an entry in doubt in every log can make a read of that block wait for the routine close.

**Test.** `a_correct_reader_starves_a_sharer_on_slow_links.py`.
