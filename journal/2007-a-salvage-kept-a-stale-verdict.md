# A salvage dropped writes that every server had

**Found by** an independent test of the salvage and of returning disks, by a model, on real processes.

**How it showed.** Four of six servers and the gateway died, and the admin ran `volume salvage --force`. The four came back intact. The close then committed without an acknowledged write, and the health was `ok`.

**Cause.** The closer decided at once, from two servers, and then waited for a quorum to store its commit.

**Fix.** The manager refuses a salvage unless each of the volume's groups can take a write. The other option, to decide again before the commit, needs a new generation, since the closer has used its marks by then. It was not tried.

[2460](2460-a-salvage-decides-again.md) later did that too.

**Test.** `a_salvage_is_refused_while_no_commit_could_end_it`.

**Cost.** An admin must first start the servers, with empty disks if need be, or replace them.
