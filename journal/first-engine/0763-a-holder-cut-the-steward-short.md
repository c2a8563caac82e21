# 0763. N763: each holder cut short the steward that was to make room for it

**How it showed.** In seed 3000112513 at `e132dd3`, five holders in a row were fenced before their reads had ended. No answer was wrong.

**Cause.** An unfinished trim had used up the volume's budget at one member, and a liar gave no tags. So no holder could rewrite the listed blocks, and only the steward could, which has no quota. The manager fenced
the holder for garbage near the cap, and called the steward. But the volume was opened again at once, as a gateway does, and that fenced the steward. An opening waited only for a steward that the holder had *asked* for.

A holder asks after 30 s, which with the default `holder_grace_seconds` comes first. The simulator's grace is shorter.

**Fix** (`manager/src/closing/mod.rs`). An opening also waits for a steward that has fenced a holder while garbage near the cap was confirmed. It only puts an opening off, so no answer can change.

**Tests.** `a_holder_that_was_fenced_near_the_cap_waits_for_the_steward_but_not_for_ever` fails without the fix, and the seed passes with it. `no_seed_that_has_stalled_stalls_again` still replays it, though its schedule has changed since.

**Cost.** Such an opening waits for the steward's close, for 30 s at most.
