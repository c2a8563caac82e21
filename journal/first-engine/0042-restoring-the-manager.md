# Restoring the manager

**Problem.** A restored manager does not know what it signed after the back-up, and servers obey the highest revision.

**The obvious way loses data.** Restore, and add a million to every counter: nothing is reused. But the first change of an address
then signs the back-up's members under a revision above the true record's. Each server that has joined since finds itself
unnamed, and gives up the group's data. A volume shrinks back in the same way, and a fence falls.

| option | |
|---|---|
| leap only | loses data, as above |
| ship a log of every commit | is several managers again ([0041](0041-several-managers.md)), and an old copy of the log is as dangerous |
| **relearn from the servers, then leap** | chosen: they hold every record that has taken effect, under our own signature |

**How many to hear.** A record takes effect when m+f members hold it. At least m−1 of those are correct members of the epoch
before, and any m of its n include one. So m members of the newest known epoch show the next, or that there is none. `resume`
still waits for all, as slack, unless forced. Servers that joined later are strangers, so a stranger's first frame is read.

**Noticing an old copy.** Nobody says `restore` when a VM is rolled back. Comparing all records at each start is 4 million of them
in a fleet, in the way of every takeover. Instead all revisions now come from one counter, so a server's newest record shows how far
the manager had come, with nothing new on its disk. Removing an idle node signs no record, so orders also carry a signed mark of the
counter, which servers keep in memory only: a sync on 600 servers for each change would be felt by guests.

**Attachments** are not on the servers. Forgetting them would give an I/O error to every guest attached since; keeping them would
let a deposed host take its volume back. But revoking a grant always moves its fence, so a grant at the fence is proof, and
gateways show theirs. They cannot prove a name, or that a reader was a standby. A name is taken if free; a standby is not.

**When to leap.** Raising every generation at `resume` would depose every guest. So each fence leaps at its next step. Noting that
by the record's revision fails: a resize raises the revision and would use the leap up. There is a row for each fence that has leapt.
Leaps have a random part, for two restores of one back-up.

**Why an admin must resume.** Revocations of clients since the back-up are gone, and no server knows of them. Somebody has to be told.
(Servers now keep them: [0055](0055-known-defects.md).)

**Wrong guess.** At first a manager that had not heard enough servers refused every change. The test that mixes faults at random
then could not add a server during an outage, which is just when one is wanted. Only what signs is refused now.

**Left open.** A liar that alone was sent a record, as the old manager died, can show it just as the restored one signs that
group's next; closing that takes a round of agreement. And two embedded managers with one key do not fence each other.
