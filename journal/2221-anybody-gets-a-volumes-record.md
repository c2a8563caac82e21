# 2221: Anybody gets a volume's record

**Found by** reading, as the threat model's limits say.

**How it shows.** Anybody learns a volume's name, its size and how much it stores. That takes a link to a server, under any key; ids are consecutive.

**Cause.** A server answers an outdated request with the newest record before it checks the caller's right. That is how a fenced host learns of its fence.

**Open.** No fix has been tried.

**Test.** `a_stranger_is_not_shown_a_volumes_record`, expected to fail.
