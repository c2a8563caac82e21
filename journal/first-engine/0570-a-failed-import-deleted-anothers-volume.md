# 0570. N570: a failed import deleted a volume that another command had filled

**How it showed.** `volume import v - --create` hangs on its pipe. The admin imports the image in another terminal, either with `--overwrite --force`, or with `--create` after `volume delete --force`. That succeeds.
He then interrupts the first command, which deletes the finished volume (P50).

**Cause.** The command cleaned up by the volume's name, and spared only a volume that was attached at that moment.

**Fix.** It deletes only a volume that it has held without a break since it was unwritten, or that is still unwritten. It takes its [stamp](0109-a-late-delete.md) before it looks, so a change between the look and the
deletion makes the manager refuse that. For the same reason an import no longer takes a volume for empty if a writer has had it since its creation, and an export fails if its volume has grown or been replaced before it
is attached. Those two windows are of milliseconds, and have no test.

**Test.** `a_failed_import_deletes_no_volume_that_another_command_has_filled` fails without the fix and passes with it.

**Cost.** An import that was detached, or whose node the manager has removed for its silence, leaves its partial volume behind, and says so.
