# 2501: A repeated request describes another volume

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** A response was lost, and two volumes swapped names before the retry. The retries of a snapshot, a rollback and a resize succeeded, and described the other volume (P129).

**Cause.** [2135](2135-an-attach-gives-another-volumes-uri.md) had fixed only the attach.

**Fix.** With the ids of 2500, every repeat gets `conflict` if its name means another volume. The special case for attaches is gone.

**Cost.** That of 2500.

**Test.** `a_repeat_does_not_describe_the_next_volume_of_its_name`, and `lab/reproducers/finds/api/a_repeated_request_confirms_another_volumes_snapshot.py`.
