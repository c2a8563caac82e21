# 2220: A program cannot claim a new attachment

**Found by** the random search of [the review of restores](1682-review-of-the-managers-restore.md).

**How it shows.** A program that uses the library loses its attachment in a restore; in the one run that waited, its next write had no answer in 120 s. That takes a manager that is lost after the opening, and before the program's long poll is first answered.

**Cause.** A node claims only the attachments that its long poll has listed. The library opens a volume by another call, and keeps that answer from the poll.

**Fix.** The opening hands the attachment that it has found to the long poll.

**Test.** `lab/reproducers/program_without_a_watch.py`.
