# 1320. N1320: a client waits for the manager if no member of its record is left

**Open.** It breaks P43, with no faulty server. It loses no data. The README's limits admitted it, but it had no test.

**How it showed.** In a story at 4+2. A holder is idle, and does not hear from the manager, while all six servers of its group are drained and switched off. Its next read had not ended after ten minutes, though every present member was up.
The read ends as soon as the holder is given the new record. By reading, the same happens if every member stays but is given a new key.

**Cause.** A client learns a newer record from the manager, or from a server that its own record names, under the key that is named there. Here it knows nobody who could tell it.

**Tests.** `a_client_reads_without_the_manager_though_no_member_of_its_record_is_left` is expected to fail. `one_member_of_an_old_record_shows_a_client_the_way` passes.

**Not built.** A client that knows no running node's address cannot be helped, unless the new members dial it. After changes of keys alone, it could ask the old addresses for the signed record without knowing who answers. That needs a new kind of link.
`server remove` waits for such clients unless it is forced, so leave a drained server running until that command has ended.
