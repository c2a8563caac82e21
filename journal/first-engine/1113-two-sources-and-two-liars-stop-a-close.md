# 1113. N1113: at 8+4, two liars beside two sources keep a volume from being opened

**Open.** It is the price of [N1010](1010-two-liars-that-confirm-in-turn.md). `a_volume_is_opened_at_8_4_beside_two_sources_and_two_members_that_send_no_lists` is expected to fail.

**How it showed.** In a story at 8+4. Two moves have not ended, and two members send a closer no list. The close waits.

**Cause.** The closer counts both active sources as doubtful. With the two unheard members that is one too many. The manager makes sources dormant only while some server of the group is down, and two liars need not be. Nor need they let the moves end.

**How long it lasts,** by reading. Until the moves end or the sources are dormant. Two members that are really down make the manager do that, once the other ten are in sync. So it helps to stop one of the liars.

**No cure was tried.** To make such sources dormant at once would cost the writes that only a lagging member has committed ([N972](0972-a-dormant-source-that-is-up.md)).
