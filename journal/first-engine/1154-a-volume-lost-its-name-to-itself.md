# 1154. N1154: a volume lost its name to its own later naming

**How it showed.** In a test of the manager. A volume gets its own name back with `rename`, which no server hears of. A manager on an older copy signs a later record, which has the first naming. When the first database was back and had
learned that record, the volume was called `recovered-volume-ID` again, though no other had ever had its name.

**Cause.** The manager compared the record's naming with all that it knew, including that of the record which was being replaced.

**Fix.** Only the namings of other volumes count.

**Test.** `a_volume_does_not_lose_its_name_to_itself` fails without the fix and passes with it.

**Cost.** None.
