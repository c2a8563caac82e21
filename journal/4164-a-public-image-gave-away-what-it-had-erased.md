# 4164: A public image gave away what it had erased

**Found by** an independent test with a lying host, by a model. The manual had a warning of it.

**How it showed.** An image's owner overwrote one secret and trimmed another, and then took the snapshot. The host of a tenant's clone asked correct servers for all inherited parts, and decrypted both.

**The cause.** Servers know parts and not blocks, so they serve a clone every part that its snapshot keeps. One live block keeps a part. And the clone needs its parent's key.

**The fix.** The clones of a public image inherit from a copy. The manager clones the image, has the steward flatten that, takes a snapshot, and deletes the volume. What stays is a remnant with one pin, which one new table keeps while the image is public.
Each step follows from the state at each tick, and `publish` itself only sets the row that it has always set. So the images that are public already take the very same path, and no format is needed. The clone's record names the copy, and its view names the image.

| option | why not |
|---|---|
| Refuse to publish a snapshot that has garbage | The manager does not read indexes. It would end the images that are public already, and leave the work to the admin |
| Servers serve only the rows of live blocks | They would have to store a trusted bitmap for each pin, which is a new format. The clone would still have the owner's key |
| Flatten each clone before it is attached | A thousand clones would take a thousand times the space |
| Keep the copy as a hidden volume | Every list, bill and back-up would need an exception. A remnant is hidden and freed already |

**The cost.** An image takes its space once more, and cannot be cloned until it is copied, which takes several of the manager's ticks even for a small one. At first the copy was billed to each tenant that had a clone, as any remnant is. It is now billed to the image's volume while the image is public.

**What stays.** A clone that was made before the upgrade, or before the image was published, inherits from the image itself until it is flattened. Its host has had the key since then. The manager does not flatten those by itself, since thousands of them could fill the disks, and a lying host would not do it anyway.

**The tests.** `no_clone_inherits_what_a_public_image_had_erased`, with a mutant, and four more in `public_images.rs`, for bills and for restarts, withdrawals and restores at each step.
