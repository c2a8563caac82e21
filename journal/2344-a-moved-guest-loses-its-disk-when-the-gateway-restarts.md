# 2344: A guest that was moved as UPGRADING says gets I/O errors when its gateway restarts

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**How it showed.** A guest was moved with the printed QMP commands. The next restart of its gateway gave it I/O errors (P22, P45, P97).

**Cause.** The page's `blockdev-add` had no `reconnect-delay`, and its test had a copy of the commands. The page also showed only TCP, which an installed gateway lacks, and assumed a disk with a node name, which GUESTS' `-drive` does not give.

**Fix.** The page has the option, shows the Unix socket, and finds the disk with `query-block`.

**Tests.** `a_guest_moves_as_the_page_says.py`, alone and with `tcp`, and `a_guest_that_keeps_writing_moves_with_a_mirror`. Both take their commands from the page. The script replaces the finder's, and starts a whole QEMU as GUESTS says.
