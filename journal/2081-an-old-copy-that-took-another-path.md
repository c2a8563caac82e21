# The case of the old copy played another path than it said

**Found by** CI, in `control_plane.py old-copy-reuses-id`.

**How it showed.** `volume create bob` was refused: "the manager's state is from a back-up or an old copy, and it changes nothing while it recovers".
The case passed 20 runs of 20 on a busy machine. On the swaying file system of [2080](2080-a-new-server-and-the-machines-free-space.md) it failed 8 of 15:
3 with that message, and 5 because the manager refused its admin.

**Cause.** The 36 servers had no capacity, so the manager moved shards between them whenever their claims differed. The case took a server without a shard
for one that knows no record, but a server that has just had a shard, or gets one later, knows newer records than the copy.

- If such a server was among the "ignorant" ones that came back, it began a second recovery, as docs/MANAGER.md says, and `create` was refused.
- If the moves had left too few of the copy's members running, they could not vouch for the admin.
- Even on a quiet file system the first servers claim more than the last, so shards moved just after the copy was made. The manager then noticed its copy at once,
  and the case, which accepted either, did not play the unnoticed copy that it describes.

The first guess was a race in the product between `resume --force` and the servers' reports. The manager's logs of the failures show the moves instead.

**Fix.** Every server of `control_plane.py` has a capacity. The case asserts that alice has six servers of her own, and that the manager has not noticed the copy.
A second case, `noticed`, gives the copy away on purpose, and asserts that.

**Test.** Each of the two passed 20 runs of 20 on the swaying file system.

**Cost.** One more case, of about 25 s.
