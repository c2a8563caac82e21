# 0870. N870: a takeover by a gateway at its limit left the volume with nobody

**How it showed.** A gateway had the 252 volumes that [its memory allows for](0663-hundreds-of-stalled-volumes.md). `volume attach --force` of one more fenced the old holder, whose guest lost its disk, and the new gateway served nothing.

**Cause.** The manager did not know the gateway's limit.

**Fix.** A gateway names its limit in each watch. The manager refuses an attach that would end an attachment, or promote a standby, if the gateway would not serve the result (`crates/manager/src/requests/attachments.rs`). An attach that takes nothing
from anybody is still recorded, and waits for room.

**Test.** `lab/reproducers/takeover_by_a_full_gateway.py` fails without the fix and passes with it.

**Cost.** The control protocol's version is 7.

**The rest.** The limit is not stored, so it is unknown for a gateway that this manager process has not heard from. A forced attach to such a gateway went ahead, which broke the promise in [CONFIGURATION.md](../docs/CONFIGURATION.md).
But no gateway starts with memory for fewer than 252 volumes. So the manager now takes that for the limit until the gateway has named its own.

That costs a refusal for a gateway with 252 volumes or more, which may have room, from [4 s after a manager's start](1385-a-takeover-just-after-a-start.md) until that gateway's first watch. No format changes.
`so_it_is_by_a_manager_that_has_yet_to_hear_from_that_gateway` fails without this, and `a_gateway_that_is_sure_to_have_room_takes_over_unheard` shows that a smaller gateway is not held up.
