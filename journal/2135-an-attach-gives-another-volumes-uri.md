# 2135: An attach gives another volume's URI

**Found by** an independent test of repeated requests, by a model.

**How it showed.** The API's attach was `unconfirmed`. The volume was renamed, and another on that host got its name. The repeat under the same key succeeded with the other volume's URI.

**Cause.** The manager answered a key that it had applied with whichever volume had the name.

**Fix.** The key's row has the id of the volume that was attached. A repeat gets `conflict` if the name means another by then. Each look of the API's wait is such a repeat.

**Cost.** That row has 9 bytes more, and a repeat searches the log of keys. The repeats of other requests are still answered by name.

**Test.** `lab/reproducers/finds/api/an_api_attach_gives_the_uri_of_another_volume.py`.
