# 0814. N814: a repeated deletion could be confirmed by that of an older volume

**How it showed.** By reading, and then in a test of the manager. The response to `volume delete` is lost, and a recovery [gives the deletion up](0742-an-unrefuted-deletion.md) before the command repeats its request.
The manager had applied that request, and responded with the last deleted volume of that name. The command would have succeeded, though its volume was live.

**Cause.** An idempotency key is stored with the volume's name, and not with its id.

**Fix.** A repetition from before the last recovery is told that the outcome is unknown.

**Test.** `a_repeated_deletion_is_not_confirmed_by_that_of_an_older_volume` fails without the fix and passes with it.

**Cost.** Such a command fails even if its deletion goes on.
