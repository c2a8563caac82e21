# Torture for logs, commits and closes

Torture knew the product only through its clients, its admin and one line of the manager's log, so it ran against the new engine after a dozen small edits.
Two things needed a design: striking the steps that take milliseconds, and deciding which stalls a dead manager excuses.

## Aiming

A commit, a close and a change of logs are where a crash can do harm, and a crash at a random moment seldom meets one.

| option | verdict |
|---|---|
| Crash points in the product | Exact, but the code that ships would differ from the code that is tested. Not built. |
| Poll a server's counters of `amend` and `list` | They name no volume, and the busy shared volume is closed all the time. Not built. |
| Provoke the step, and poll the volume's record at the manager | Chosen. In a run of 70 rounds at 4+2, the step was still under way just before 37 of 39 blows. |

A restarted log member provokes a change of logs, and a restarted gateway a close. To stop a commit at a chosen stage, the relays hold back one kind of message:
the holder's petition, the members' answers to the proposal, or the signed record.

## What a dead manager excuses

A volume may wait if its log was being replaced, and a dead manager cannot say whether it was. Asking just before the kill leaves a gap in which the manager may begin.
So the manager is first cut off from every node, then asked over a link that has no relay, and then killed. In that run 38 volumes had to go on, and did, and 27 were excused.
So many are excused because each round has just disturbed a log member.

The busy shared volume fills its log too soon to show that writes go on. An excuse for "the log is full" would have excused everything.
A second shared volume gets two writes a round, and must take two more without a manager. The busy one must answer reads.

## What it found

- **A trim of one sector of a shared volume was acknowledged, and did nothing.** The gateway still shrank a sharer's trims to whole blocks.
- **The gateway hung up on a guest when the volume's last reader left.** A write in its first round did not count as unsettled, so its own handle opened the volume and discarded the stamps that the write then needed.
- **A close stalled with every server up and correct.** A liar had answered it falsely, and was never asked again. Another member had come back on an old disk, and could not speak for that log.
  A round can now reject a reply, which then counts as silence. Puts and votes were left out at first, since no member of a group is ever mute, but the story then stalled in them beside a dead server.
- A shared log was closed after 60 s, which left no time for the close within the minute that `hot` allows. It is now 30 s.

Three alarms came from lying clients that had been written for a quiet, healthy cluster.

- "Correct servers agreed to a fragment of junk." The first guess was that the log had moved between sealing and sending, but the liar does not follow a log there.
  A member acknowledges an entry unchecked when a higher one has superseded it, and keeps nothing. The liar now asks what was kept.
- "A segment under a grant to read." Receipts were attributed by the position that they claim, which a lying server chooses, and which changes hands in a move. That is the likely cause; the run was not kept. The liar now checks the signature, so a true breach would show again.
- "The index was not committed." The liar gives junk to f members, so beside a dead server it gets no certificate.

## What went

`intake` fed one server with fragments that it had sealed beforehand. A server now takes segments only from a volume's holder and within its quota, so the command went, and with it the benchmark's row `scale`.
The second fault driver, in the product's tests, keeps only its blackouts on full disks. Torture took over its two good ideas: writes that are spread, and reading the latest writes first after a reconnection.
