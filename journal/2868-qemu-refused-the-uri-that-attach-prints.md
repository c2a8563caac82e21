# 2868: QEMU refused the URI that `attach` prints

**Found by** an independent test of the clients, of outside software or of the upgrade, by a model.

**How it showed.** QEMU refused the `nbds://` URI that `attach` prints.

**Cause.** QEMU has no such scheme.

**Fix.** GUESTS gives the options.

**Test.** None in CI. It was run once, on QEMU 7.2.
