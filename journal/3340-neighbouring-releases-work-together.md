# Neighbouring releases work together

## The problem

An independent test, by a model in the part of an operator, followed INSTALL from 0.2.0. After its first step, the restart of the manager, every server counted as down. `can-stop` could never succeed,
`status` advised `server remove --force`, and after ten minutes the planner would have begun to move data. Both programs called themselves 0.2.0. Each protocol had one version, and refused all others.

## What was chosen

**One number for everything.** Separate numbers for the two protocols, the records, the rows and the disks would make a table of which goes with which. With one, two nodes work together if their ranges meet, and a release knows at most two.

**A greeting on every frame of the control protocol,** of 10 bytes, or 76 after a switch. The options were:

| option | why not |
|---|---|
| ALPN, as on data links | A mismatch fails the handshake, before the caller's key is known. So the manager could not say who it is. |
| A first exchange on each connection | One more round trip, and an exception to the rule that an unknown key gets one request. |
| A field in the heartbeat and the watch | It is unreadable exactly when it is needed. |

The greeting is a prefix that begins with a zero, which no format is. So a frame of 0.2 is still recognised, and named, with no code for that release.

**ALPN on data links,** which costs no byte on the data path. I first meant to send early requests, which are queued before the handshake ends, in the older format. That fails for an old host and a server that is a release ahead,
and the newer format fails the other way round. So a release that knows two formats holds them until the link is up. One that knows one format does what it did before.

**The switch is a command,** and not automatic. Until it an admin can go back, and that is worth one line in `status`.

**The switch has two steps, and the servers enforce it.** My first design was one row at the manager. A back-up from before the switch, under the old release, would then have met records that it cannot read.
So the manager signs the switch, every server keeps it in a file and refuses older frames from then on, and only when all have shown it back may anything use the new format. The manager's check that all nodes are new is thus a courtesy:
a host that it has missed finds no quorum. A restored manager learns of the switch from the first server that calls. The signature keeps a liar from stopping a manager with a false one.

**A mismatched server is alive.** Each of its calls restarts the time after which it would be replaced. A liar can keep its place that way, as it could before with false reports.

**A release that is skipped is not refused.** Stored data must open in every later release. So a manager that no longer writes the stored format begins the switch by itself, when the first server of its own kind calls.

## The proof

A feature or a `cfg` would have put a second format into the product's source. `lab/next_release.patch` changes only the frames' codecs and the numbers, in about 15 lines, so changes to messages do not disturb it.
CI builds it, and upgrades a cluster under four guests in both orders, goes back and forth, switches, and restores an old back-up under each release. It shows the mechanism. It cannot show that a real change of a message was made compatibly.

## The restart of all servers

Progress could have been kept at the manager, which needs a row and a rule for two admins, or inferred from the servers' releases, which fails for a restart that changes only settings.
It is a local file with each server's run from before the restart. The file never changes, so no interruption can tear it.

Running the admin's command without a shell is not enough, since `ssh` has one at its far end, and a server names its own host. Quoting cannot be right for both `ssh` and a local program. So values that would need it are refused.
