# 2319: A full dev cluster loses its manager, overwrites hang, and `dev up` fails

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**How it showed.** A dev cluster was filled until ENOSPC, and another program saved 1 MiB on that file system. The manager exited, so overwrites hung and the volume could not be deleted (P35, P75, P114).

**Cause.** The servers counted every free byte as theirs. redb needs new space for a commit, and had none set aside.

**Fix.**
- The database's file has space for twice its length and 8 MiB more, and never gives any back.
- A manager that cannot make a new `origin-` file keeps its old one. Our first fix missed that a full XFS refuses even an empty file.
- Stores that lie side by side leave 8 MiB free, for the other nodes' small files.

The other option was a file of ballast to delete on ENOSPC. A program that takes whatever becomes free would get that space first.

A database that outgrows its reserve while the file system stays full still ends the manager.

**Tests.** `commits_take_no_space_that_the_file_does_not_have`, `lab/reproducers/finds/upgrade/a_full_dev_cluster_loses_its_manager_and_overwrites_hang.py`, and
`lab/reproducers/finds/disks/the_manager_outlives_a_full_file_system.py` on ext4, XFS and tmpfs.

**Cost.** `manager.redb` takes that much space, and no longer shrinks. Its format is the same.
