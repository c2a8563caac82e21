# 2500: A repeated deletion confirms another volume

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** A newer volume had once had the name, and was deleted. The older one's deletion was `unconfirmed`, and its repeat succeeded. After a restore the volume was back (P39, P87).

**Cause.** The repeat was answered for the deleted volume of that name with the highest id.

**Fix.** The log of applied requests has the id of each request's volume, where it had only that of an attach. A repeat under the same key gets that id. One under a new key waits for the deletion that came last in the log.

**Cost.** Nine more bytes in most rows of that log, whose format is unchanged. Each repeat searches the log.

**Test.** `a_repeated_deletion_is_not_confirmed_by_that_of_a_newer_volume`, and `lab/reproducers/finds/api/a_repeated_delete_succeeds_unconfirmed_and_the_volume_comes_back.py`.
