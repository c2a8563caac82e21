# 4480: LUKS cannot be made on a shared attachment

**This bug is open.** No fix was tried.

**Found by** an independent test of suspected losses, by a model. `qemu-img create -f luks`, as GUESTS printed it, failed on a shared attachment with "Could not write encryption header: Invalid argument", three times of three. It works on an exclusive one.

**The cause.** It was not traced.

**The proposed fix.** There is none yet.

**The test.** `luks_cannot_be_made_on_a_shared_attachment.py`, in `lab/reproducers/finds/open/`.
