# 4457: A clone's overwrites get ENOSPC on full disks

**This bug is open.** No fix was tried.

**Found by** an independent test of the data path, by a model. On full disks, a clone of 1 TiB got ENOSPC for every overwrite of its own blocks after about 3,000 of them, and so did a volume with a snapshot. Another clone did after about 58,000 scattered trims of its image's blocks.

**The cause** (only read, and not proved). A volume is charged 24 bytes of index for each block, but overwrites that cut its runs into pieces raise the holder's reserve to between 150 and 400. A volume with pins or ancestors then refuses writes. Nothing is charged for the holes that a clone's trims put into its index, and they use up the reserve that an overwrite needs.

**The proposed fix.** Derive the charge from the most that the reserve can become, and let a trim of inherited blocks wait as a new block does. Manager and holder must agree on that, so it changes a format.

**The test.** `overwrites_get_enospc_once_they_have_scattered_the_index.py` and `a_clones_trims_take_the_room_of_its_overwrites.py`, in `lab/reproducers/finds/open/`.
