# 0149. H9: on full disks, an overwrite failed with the write beside it

This is the client's part of H9.

**How it showed.** On full disks, an overwrite that arrived together with a write of the next, new block waited for room, and got ENOSPC.

**Cause.** The two were merged into one run, which was refused whole. By reading, a partial write that a longer write had superseded shared that write's refusal in the same way, and one refused block ended a large trim.

**Fix.** A merged write that is refused does not wait for room. Each of its requests goes on by itself, with only those of its bytes that were refused, so nothing is written twice. A refused write gives back the partial writes that it
had superseded. A trim goes on past a refusal, and reports it at the end.

**Tests.** `lab/reproducers/overwrite_on_full_disks.py` fails without the fix and passes with it. The unit tests `each_request_goes_on_with_only_its_own_refused_bytes` and `a_trim_goes_on_past_a_refusal_and_reports_it_at_the_end` cover
the parts. The script also plays an unaligned merge, and the giving back of a superseded write.

**Cost.** One more attempt for merged writes on full disks. A merged write's data, and that of superseded writes, is kept until the write has ended.
