# 0605. N605: a server that a recovery had just found was not heard for 5 s

**How it showed.** On a real socket. A server that the manager's state lacks shows a record that names it, and is registered. Its second report was never read, and the manager closed the link 5 s later.

**Cause.** As in [N440](0440-proofs-came-five-seconds-apart.md), the manager reads one request from a key that it does not know, and the response does not show that.

**Fix.** If the key is registered after a request, the manager lifts the link's limits.

**Test.** `a_server_that_a_recovery_has_just_found_is_heard_again_on_the_same_link` fails without the fix and passes with it.

**Cost.** A pass over at most 256 waiting links for each request, while there are any.
