# 4214: An outage of reads that ended during a start cut the journal

**Found by** an independent test of the fix for passing read errors, by a model. All disks failed every read for a while, and the servers started as that ended. Twelve acknowledged writes then read as older data, and the health was `ok`. Release 0.3.0 has it too.

**Cause.** A start takes a page for damaged if it always fails beside one that never does. It tried each page three times in a row. If the outage ended between two pages, the earlier ones had always failed, and the later ones never. The journal's last chunk then passed for a torn end.

**Fix.** Each of the three rounds reads every page. An outage that begins or ends meanwhile leaves some page with mixed results, and the start is refused and tried again. It costs nothing.

**Test.** `an_outage_that_ends_at_any_read_of_a_start_is_never_taken_for_damage`.
