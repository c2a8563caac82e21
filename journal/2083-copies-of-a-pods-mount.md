# Other programs kept copies of a pod's mount

**Found by** a run of all tests beside the reproducers.

**How it showed.** Four tests of the CSI driver failed with "cannot unmount: Device or resource busy".

**Cause.** A new mount namespace gets a copy of every mount. A private copy of a pod's file system keeps its loop device open, and that keeps the bridge's file busy.
The driver is right to refuse, since the file system is still mounted. `unshare --mount sleep 15` beside one test made it fail in the same way.

**Fix.** Each test of the driver enters a mount namespace of its own.

**Test.** The same test passes beside the same `unshare`. That was tried once, and is not among the tests.

**Cost.** None.
