# 2622: A reader took a manager that held its petition for an absent one

**Found by** an independent test that checked recorded requests against every promise, by a model, on real processes.

**How it showed.** A dead sharer's write appeared after a read had missed it, as in [2464](2464-a-reader-took-a-busy-manager-for-absent.md). The manager ran, but had restarted beside two bad links.

**Cause.** A manager that could make no record held `Retire`, and then refused it. To the client that was no answer, so after three seconds the reader passed over the entry in doubt.

**Fix.** The manager answers `Retire` at once, since it only notes the wish. And a client tells a manager that says "not now", as a recovering one does, from none.

**Cost.** Such a read waits for the close or for the missing member, also while a manager recovers.

**Test.** `lab/reproducers/finds/suspects/a_dead_sharers_write_appears_beside_two_bad_links_after_a_managers_restart.py`.
