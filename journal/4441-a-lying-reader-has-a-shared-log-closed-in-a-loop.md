# 4441: A lying reader has a shared log closed in a loop

**This bug is open.** No fix was tried.

**Found by** an independent test with lying nodes, by a model. A reader that claimed its attachment again and again caused 539 closes in 20 s. A near sharer fell from 544 writes a second to 49. The health was `ok`, and nobody was shut out.

**The cause** (only read, and not proved). Each `Claim` adds an id to `grants.fenced`, and the 65th begins an epoch and fences the shared log. Only `Retire` passes through the guards that limit how often a reader has a log closed.

**The proposed fix.** Keep one ended claim for each attachment, which changes a format, or limit the rate of an attachment's claims.

**The test.** `a_lying_reader_has_a_shared_log_closed_in_a_loop.py`, in `lab/reproducers/finds/open/`.
