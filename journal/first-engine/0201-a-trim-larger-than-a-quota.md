# 0201. N333: a trim that was larger than a small quota was refused for ever

The simulator sent no such trim. That exception was taken out for a trial. The ordinary seeds passed (10,000 at 4+2, and 1,000 at 8+4). Beside liars that repeat one refusal, seed 3000000033
did not: with a quota of 16 KiB, a host that had begun a trim over three extents had a call that never ended. The first 100 of those seeds pass with the
exception. Later, 2 of the first 600 hung without it.

**Cause.** In both, a Prepare of 1,024 trimmed blocks was refused as over quota again and again. It is charged 384 KiB, and the volume's whole budget, twice the quota,
was 16 KiB. A first request was exempt only from its account's half of that budget. The default quota is 256 MiB, but the configuration accepts any above zero.

**Fix** (`Quotas::allows`). A volume that has nothing pending at a server may have one request there, whatever its budget. The server's budget and the room on its disk apply as before.

**Tests.** `a_request_that_is_larger_than_a_tiny_budget_is_not_refused_for_ever` was expected to fail, and passes. The mutant is `first_request_has_a_budget`. The simulator's exception is gone, and
4,000 ordinary seeds and the first 1,500 with those liars pass without it.

**Cost.** A volume can exceed a tiny budget by one request.

**A test that changed.** `lab/reproducers/starved_holder.py` used just such a refusal to stand in for a used-up quota. It now first leaves a version at that server, from an earlier holder, which the next
close does not hear of. It still waits for the steward's fence, and has the same verdict.
