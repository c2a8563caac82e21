# 4094: Two buckets with one secret got only full back-ups

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** Each bucket's back-up deleted the other's snapshot.

**The cause.** The snapshot's name followed from the secret alone.

**The fix.** It follows from the bucket's name, the prefix and the random bytes of its first object. The endpoint is left out, since one bucket may have several. A snapshot that a manifest names is the bucket's own under any name, so the first back-up after an upgrade or a move is an increment.

**The cost.** A command of 0.3.0 does not know the new names, so its back-up after one of this release is full.

**The test.** `two_places_with_one_secret_have_two_tags`.
