# 0581. N581: a restore took their disks from the sharers that a fence had spared

**How it showed.** In a test of the manager. One of two sharers is detached, and the manager is lost before the close has ended. The other [goes on](0165-sharers-without-a-manager.md) with its spared grant. The restored manager then refused
that grant as a proof, upon which a gateway closes the volume under its guest (P55). A reader's grant was treated alike.

**Cause.** Only a grant at the fence proved an attachment.

**Fix.** So does one that the volume's newest record spares, since a record spares only nodes that are attached. Unlike a grant at the fence, it does not show that the generation is closed.

**Test.** `a_sharer_that_a_fence_has_spared_keeps_its_attachment_through_a_restore` fails without the fix and passes with it.

**Cost.** None.
