# 2025: The uneven edge of a trim fills a hole

**Found by** an independent check of recorded requests, by a model.

**How it showed.** Beside a reader, on full disks, a trim that ended 100 bytes into a hole got ENOSPC and freed nothing.

**Cause.** A shared log takes only whole sectors, so the exclusive writer began by writing zeros to each edge.

**Fix.** It trims the whole sectors first, and writes an edge only if that does not read as zeros. Each edge costs one more read.

**Test.** The reproducer `a_trim_with_uneven_edges_gets_enospc_beside_a_reader.py`.
