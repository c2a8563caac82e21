# 0115. L15: a host outran a recovery's leap

**How it showed.** The manager is cut off from the servers, but not from a lying host, which opens its volume 140,000 times. The manager is lost and restored. The next holder gets a generation for which the liar has an exclusive grant too.

**Cause.** The leap was bounded, and the number of openings that no server had heard of was not.

**Fix.** Openings are counted in batches of 256. A batch begins only once m+f members of each of the volume's groups have had the record with which the last one began. So at most 512 openings are unknown to the servers, and
as many attempts of the steward, while each [term](0113-every-start-is-a-term.md) leaps by 2,048.

**Test.** `a_host_that_opens_in_a_loop_does_not_outrun_the_leap`.

**Cost.** While a group of a volume lacks m+f members that report, the volume can be opened exclusively between 256 and 512 times in each term. Further openings wait.
