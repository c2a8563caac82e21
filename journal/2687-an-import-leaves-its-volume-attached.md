# 2687: An import succeeds, and leaves its volume attached

**Found by** an independent test of the manager, by a model, on real processes.

**How it showed.** The manager was away for 20 s as an `import --create` ended. The command succeeded, and `volume attach` was then refused until the manager had dropped the import's node, which takes up to 30 s (P107).

**Cause.** The detach was tried for 15 s, and its error was discarded. Exports and differences ended in the same way.

**Fix.** A copy that has succeeded waits for its detach as it does for its name, and fails without it.

**Cost.** The end of every copy needs the manager, and waits five minutes for it. An export that then fails has written its whole file, and says so.

**Test.** `lab/reproducers/finds/suspects/an_import_succeeds_and_leaves_its_volume_attached.py`.
