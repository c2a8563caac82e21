# 2221: Anybody gets a volume's record

**Found by** reading, as the threat model's limits say.

**How it showed.** Anybody learned a volume's name, its size and how much it stores. That took a link to a server, under any key; ids are consecutive.

**Cause.** A server answered an outdated request with the newest record, whoever the caller was. That is how a fenced host learns of its fence.

**Fix.** A caller that is not the manager, the user or the bearer of a grant must first show a genuine record of that volume. A host that once had the volume can therefore still follow its record.

**Cost.** A deposed holder needs one more round trip to learn of its fence.

**Tests.** `a_stranger_is_not_shown_a_volumes_record` and `only_a_genuine_record_gets_a_caller_a_newer_one`.
