# 2621: A replayed timestamp lifts a dead sharer beyond its survivor

**Found by** a reading of the fix of [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md), by a model, and then shown in the simulator.

**How it showed.** A member showed a writer a signed timestamp 2^20 ahead of the others. The writer went one above it, and died. The survivor ignored that timestamp as too far ahead, and the dead host's write later replaced the survivor's.

**Cause.** A signed timestamp does not tell its log. So one lying member can start each log where the last one ended, until correct writers have signed a timestamp of exactly the largest lead.

**Fix.** A signed timestamp up to 2^48 is believed whatever its lead. Correct writers would need years of rounds to count that far, and every clock has passed it, so no member refuses the next one.
Sending the entry's header with the timestamp would also do, but changes the protocol.

**Cost.** None on servers whose clocks show a date after 4 January 1970. A lying *writer* can still sign the boundary, but it may write anything anyway.

**Test.** `a_replayed_timestamp_does_not_lift_a_dead_sharer_beyond_its_survivor`, with the mutant `lead_only`. The story and the seeds that need a timestamp too far ahead to be believed now use 2^49 in place of 2^25, with clocks to match.
