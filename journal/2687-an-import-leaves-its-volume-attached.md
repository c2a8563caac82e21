# 2687: An import succeeds, and leaves its volume attached

**Found by** an independent test of the manager, by a model, on real processes.

**How it showed.** The manager was away for 20 s as an `import --create` ended. The command succeeded, and `volume attach` was then refused until the manager had dropped the import's node, which takes up to 30 s (P107).

**Cause.** The detach is tried for 15 s, and its error is discarded. Exports end in the same way.

**Open.** No fix has been tried. A copy that has succeeded should wait for its detach as it does for its name, and fail without it.

**Test.** `lab/reproducers/finds/suspects/an_import_succeeds_and_leaves_its_volume_attached.py`, which is expected to fail.
