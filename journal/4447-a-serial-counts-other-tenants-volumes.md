# 4447: A serial counts other tenants' volumes

**This bug is open.** No fix was tried.

**Found by** an independent test of what a platform uses, by a model. The gaps between the serials of a tenant's own volumes were exactly the numbers of volumes that another tenant had made. It showed in three plays of three.

**The cause** (only read, and not proved). The API prints the volume's id as its serial (`api/src/model.rs`), and ids are counted across the cluster.

**The proposed fix.** Encrypt the id under a key of the manager's.

**The test.** `a_serial_counts_other_tenants_volumes.py`, in `lab/reproducers/finds/open/`.
