# 1042. N1042: a gateway did not hear of `manager rename`

**How it showed.** By reading, and then in a test of the manager. A gateway reads its list of attachments only when the digest is new, and a new name did not change the digest. Until something else did, the gateway would ask in vain to open
the volume by its old name, and would not offer it under a name in `named_volumes`.

**Fix.** The digest covers the names.

**Test.** `a_gateway_hears_that_a_volume_is_renamed` fails without the fix and passes with it.

**Cost.** None.
