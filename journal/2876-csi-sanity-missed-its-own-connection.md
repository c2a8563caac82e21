# 2876: csi-sanity missed its own connection

**Found by** a model that repeated the tests on real processes beside load.

**How it showed.** `csi_sanity_passes_with_file_systems` failed in one of five runs of its suite. The first case said `Connection timed out` after 60 s, and the other 71 passed.

**Cause.** Version 5.4.0 of csi-sanity waits for its connection's state to change before it looks whether that is ready. If the driver answers before that wait begins, no change follows.

**Fix.** The tests use version 5.6.0, which looks first. The same 71 cases pass.

**Cost.** Building it takes Go 1.25, where 1.23 was enough.

**Test.** `csi_sanity_passes_with_file_systems` and `csi_sanity_passes_with_block_volumes`.
