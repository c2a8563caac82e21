# 2502: A repeated attach gets its successor's URI

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** A response was lost, and a forced attach on that host came before the retry. The retry got the new URI, so two guests wrote one exclusive disk (P39, P129).

**Cause.** The log knew the request's volume, but not its attachment.

**Fix.** The log has both ids. To refuse the repeat after any later request on that attachment would have been simpler, but two equal attaches side by side would then have failed each other.

**Cost.** Nine more bytes in the row of an attach.

**Test.** `a_repeated_attach_does_not_get_the_attachment_that_has_replaced_its_own`, and `lab/reproducers/finds/api/a_repeated_attach_gets_the_uri_of_the_guest_that_replaced_it.py`.
