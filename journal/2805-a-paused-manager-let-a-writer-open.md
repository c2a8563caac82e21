# 2805: A paused manager let a writer leave a volume unreadable

**Found by** an independent test of the fix of [2801](2801-a-writer-that-only-read-opened-its-volume-too-soon.md), by a model, on real processes. That fix caused it.

**How it showed.** Two servers hung, a guest was attached to a detached volume, and the manager stalled for 7 s. The guest read and was detached, and nobody could read the volume (P19).

**Cause.** After ten seconds the writer took one answer as proof that the manager had quorums. But a manager that has been paused gives every server more time.

**Fix.** The writer asks again six seconds after that answer, which is longer than the manager takes to miss a server.

**Cost.** A host that alone is cut off from 2f servers takes sixteen seconds to attach a volume.

**What remains.** Servers that die just before the second answer do the same as servers that die just after any opening.

**Tests.** `a_writer_does_not_open_on_the_word_of_a_manager_that_is_about_to_miss_two_servers`, and `lab/reproducers/finds/suspects/a_paused_manager_lets_a_writer_leave_a_volume_unreadable.py`.
