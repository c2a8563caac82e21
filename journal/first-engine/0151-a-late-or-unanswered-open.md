# 0151. H11: one late or unanswered Open closed a volume for good

**How it showed.** In one schedule a gateway's Open was delayed past its timeout, the gateway asked again and served its guest, and then the first Open arrived. In the other, the steward had fenced a holder, and the response
to its reopening was lost. Either way the volume stayed closed, `attach --force` did not help, and the health was `ok`.

**Cause.** The manager had issued a grant that nobody held, and listed the attachment as open. A gateway that is fenced opens again only if the manager lists no holder.

**Fix.** A node first asks for the manager's revision, and sends it with its Open. A holder's or a standby's Open is refused if the volume's record is newer, and every such opening now revises that record. So a late
Open fences no later one, even if it comes from a process that has died. A caller that still waits asks again. And once a gateway has been told that its attachment has no holder, it goes on opening until it has a grant.

**Tests.** `late_open.py late`, `late_open.py lost`, `control_plane.py late-open` and `a_late_open_fences_no_later_one`. They fail with the two rules taken out.

**Cost.** One more round trip for each opening, and one more signed record when a standby opens. The control protocol changes. If two processes run with one key by mistake, and both are told that there is no holder, the one
that was slower takes the volume.

**Changed tests.** A reader no longer has a holder fenced that has closed its generation. So `late_open.py lost` now pauses the holder amid its close, and asserts that the steward has fenced it. Its relay picks the Open by a
length that is 8 bytes more.
