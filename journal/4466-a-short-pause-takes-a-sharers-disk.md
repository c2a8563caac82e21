# 4466: A short pause takes a sharer's disk

**This bug is open.** No fix was tried.

**Found by** an independent test of suspected losses, by a model. Two sharers wrote eight hot blocks, and one's gateway was paused for 2 s. After one or two such pauses it hung up on its guest and refused it for good, though nothing had crashed. Cuts did the same in two runs of three. [3223](3223-a-short-cut-can-shut-a-sharer-out.md) has the same bug, which proves easy to meet.

**The cause** (only read, and not proved). The stamps of the close that ended a write's log decide its fate, and a second close destroys them. The fate is then unknown, and the sharer is shut out.

**The proposed fix.** The second close waits briefly for each writer's word, and otherwise keeps the first commit as a nameless pin until the writer answers or is detached. That changes a format, and on full disks the pin may not fit.

**The test.** `a_short_pause_of_its_gateway_shuts_a_sharer_out.py`, in `lab/reproducers/finds/open/`.
