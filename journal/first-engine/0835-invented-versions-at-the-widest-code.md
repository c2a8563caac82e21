# 0835. N835: at 16+4, an invented version costs a storm of Fetches

**How it showed.** Seed 3001188049 at 16+4 passed the simulator's limit of 3 million events within its first second.

**Cause.** It is no stall: with a limit of 60 million the run ends, and passes every check. Nearly all of its last messages were Fetches between members. Its liars list invented versions. By reading, each member then asks all members
to vouch for each of them, and each of those fetches from all the others. So the messages grow with the cube of the group's width.

The seed's trace bears that out: it has about 52,000 Vouches for only 52 versions, and over a million Fetches. In a story, one invented version cost 55,233 Fetches at 16+4, and 5,874 at 8+4.
The storm ends when the repairs time out. A member begins them only for a block that is unsettled anyway, as after a half-committed write, and at most 32 at a time for each liar.

**Two more seeds,** 703000360 and 703000382 at 16+4, pass the same limit in the same way. Each has over a million Fetches, more than nine in ten of them for versions that no host has prepared. With a limit of 60 million
both end before 4 million events, and pass every check. As a trial, a member dropped every Vouch for a version that it was reconstructing already. Both seeds then passed with fewer than 1.4 million events. That is no cure as it stands:
by reading, a liar could keep such a reconstruction running on a quota that cannot pay for the piece, and so starve a correct caller.

**State: open.** `an_invented_version_costs_no_storm_at_16_4` is expected to fail. A member could let all Vouches for one version share a reconstruction, and rest after one has failed. That was not built.

**Nothing was changed,** neither the product nor the limit. We did not measure what such liars cost a real cluster at 16+4.
