# 2480: Rot in the record of a removal cost a server its logs

**Found by** the model that fixed entry 2002, by reading.

**How it showed.** In a test of the store, one bit flipped in the page that recorded a removal of rows. The next start reported lost rows, after which a server speaks for none of its logs.

**Cause.** The removed rows were still in the journal, and came back. A start knows only that its rows differ from the digest, and not that it has too many.

**Fix.** The next batch after a removal has become durable repeats it, around any rows that have been put since. The rows then agree with that batch's digest. The records are of the usual kind, so the format is the same.

Rot still counts as a loss in the last pages that have rows, which no digest follows, and so in a removal that no batch has followed.

**Test.** `rot_in_the_record_of_a_removal_loses_no_row`.

**Cost.** A second record for each removal, and the removed keys stay in memory until then.
