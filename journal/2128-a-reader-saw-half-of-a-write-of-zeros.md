# 2128: A reader saw half of a write of zeros

**Found by** an independent test that checked recorded requests against every promise, by a model.

**How it showed.** With no fault, an exclusive writer zeroed bytes 100 to 4,000 of one block. A reader on another host saw only 412 or 828 of those zeros (P2, P3, P77). A client that sends whole sectors did not meet it.

**Cause.** A shared log takes only whole sectors, so `Opening::patch` made three changes of the request: one for each edge, and one for the middle.

**Fix.** The request is cut at the volume's blocks. A block whose edge holds data gets one write, for all that the request has of it.

**Cost.** Such a write has up to a block of zeros where it had a sector, and those zeros free no space.

**Test.** `a_reader_sees_half_of_a_write_of_zeros.py`, which failed 20 of 20 times before.
