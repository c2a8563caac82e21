# 2200: A key that was changed still writes

**Found by** two independent tests by models, of sharing and of the guards against faulty peers, on real processes.

**How it shows.** A sharer's old key overwrites an acknowledged write after the change of that key was confirmed. That takes the leaked key and its grant, and a lying host with any attachment to the volume, even a read-only one.

**Cause.** The change of a key only fences the log. The attachment and the epoch of grants stay, so every later log honours the old key's grant. Servers check revocations for the caller, and not for an entry's author.

**Open.** An untried fix is to begin a new epoch of grants in each of the node's volumes, and confirm the change only then. A check of authors at the servers would not do, since readers must judge alike.

**Test.** `a_reader_cannot_write_with_a_sharers_key_that_was_changed`, expected to fail. It passes with a detach in place of the change.
