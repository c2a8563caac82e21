# 2700: A repeated request confirmed a later snapshot

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** A response was lost. The snapshot was deleted, and its name used again. The repeat then got 201 for a snapshot with later data (P129).

**Cause.** [2501](2501-a-repeated-request-describes-another-volume.md) kept the ids of the volume and the attachment with a request's key, but not the snapshot's.

**Fix.** It keeps that too, so the repeat gets `conflict`. A repeated deletion still succeeds, and leaves the later snapshot alone, as a volume's does.

**Cost.** Eight bytes for each such key. Keys that an earlier release has stored lack the id.

**Test.** `a_repeat_does_not_describe_the_next_snapshot_of_its_name`, and `lab/reproducers/finds/api/a_repeated_snapshot_request_confirms_a_later_snapshot.py`.
