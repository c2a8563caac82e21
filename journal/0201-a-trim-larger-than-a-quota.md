# 0201. The simulator still sends no trim that is larger than a small quota

That exception was taken out for a trial. The ordinary seeds passed (10,000 at 4+2, and 1,000 at 8+4). Beside liars that repeat one refusal, seed 3000000033
did not: with a quota of 16 KiB, a host that had begun a trim over three extents had a call that never ended. The first 100 of those seeds pass with the
exception. Later, 2 of the first 600 hung without it.

**Cause (N333, open).** In both, a Prepare of 1,024 trimmed blocks was refused as over quota again and again. It is charged 384 KiB, and the volume's whole budget, twice the quota,
was 16 KiB. A first request is exempt only from its account's half of that budget. The default quota is 256 MiB, but the configuration accepts any above zero.

A floor in the configuration, or an exemption for a volume that has nothing pending, should cure it. Neither was tried, since `lab/reproducers/starved_holder.py` uses just
such a refusal to stand in for a used-up quota, and would have to be rewritten. So the exception stays.
`a_request_that_is_larger_than_a_tiny_budget_is_not_refused_for_ever` is expected to fail.
