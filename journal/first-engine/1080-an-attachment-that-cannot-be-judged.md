# 1080. N1080: one attachment that a restored manager could not judge stopped its gateway from following the others

**How it showed.** On real processes. A gateway holds a volume whose servers have all joined since the back-up. They die, and the manager is restored and resumes. The gateway then served no new attachment, and followed no change
of its others, until one of those servers was back. No data was lost.

**Cause.** A manager that has not heard of a volume's groups answers the proof of its attachment with `Unavailable`. If the attachment was ready, every watch named it, and so was refused. If it was not,
[N952](0952-a-restore-took-a-volume-from-a-closing-holder.md)'s proof failed each time before the gateway took the new list.

**Fix.** The gateway watches once more without such an attachment, keeps it beside those that the manager lists, and proves it again after each watch (`crates/gateway/src/watcher.rs`). Each round still begins with a watch that names
all that are ready, so a manager that is recovering gets the same proofs as before.

**Tests.** `lab/reproducers/restore_without_a_volumes_servers.py`, also with `unready`, fails without the fix and passes with it.

**Cost.** Up to three more requests and two new connections in each round, for as long as an attachment cannot be judged.

**A namesake.** At first the gateway still waited if the manager listed another volume of the same name for it. It told its exports apart by name, so opening the one would have ended the other, whose guest may be running.
It now tells them apart by their volumes' ids, and serves both. Each guest reaches its own by its attachment's secret address.

The cost falls on `named_volumes`. A client that asks for a name which two attachments have waits, since it may mean either. That ends when one of the lost servers is back, or the other volume is detached.
The same script with `namesake`, and `serve_two_namesakes.py`, failed before this fix.

After the wait, the client gets whichever volume then has the name, even if it had the other before it connected again. A name has always meant that ([N1153](1153-a-name-turned-to-a-lost-volume.md)), so only a secret address binds a guest to one volume.

**Attacks on the namesake's fix.** These ran on real processes, over TCP and over each attachment's own socket. They found only [N1263](1263-a-name-listed-twice.md).

- The default export waits like the name. Neither secret address opens through the other attachment's socket.
- Two hundred clients that gave up waiting for the name left no connection behind.
- The second volume was detached and attached twice, the manager was restarted, and the gateway was paused for 25 s. A write that had stalled on the first volume all that time then landed there, and each guest read its own data.
- The steward fenced the second volume, and the gateway opened it again. The first volume's guest kept its connection.
