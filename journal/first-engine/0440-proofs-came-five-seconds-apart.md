# 0440. N440: a gateway's proofs to a restored manager came 5 s apart

**How it showed.** In the audit's `managers`, a manager with nothing but its key took 11.3 s to relearn the names of the volumes in use. The story allows 10 s. No answer was wrong.

**Cause.** The manager reads one request from a key that it does not know, and closes the link 5 s later. A client drops such a link when the response shows that it was unknown, but no response to
a proof of an attachment shows that. So the gateway sent its next request into a link that nobody read. The rule was the same at `70b0f0b`.

**Fix.** The client drops its link after every proof.

**Tests.** `a_request_after_a_proof_does_not_wait_for_the_manager_to_close_the_link` fails without the fix and passes with it. The audit's `managers`, with the same seed, now has every name back after 0.2 s.

**Cost.** One more handshake for each proof, which was not timed.
