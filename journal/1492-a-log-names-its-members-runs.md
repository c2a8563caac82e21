# 1492: A log names its members' runs

## The problem

A server that starts may have an old or an empty disk. If it speaks for a log, it may deny an acknowledged entry, or confirm a log whose fence it has forgotten. Within the fault bound that does no harm,
since such a server is one of the f. Admission turns a loss beyond the bound into a stall.

The model's rule had two parts:

1. A server whose disk is behind its last heartbeat is admitted only once no log names it.
2. Admission brings the newest record of every volume that the server has *ever* served, so that a deposed holder cannot show it an old record and get a yes.

The model has twice as many servers as a log needs. In a cluster of exactly t servers, such as the smallest one of six, every log names every server, so the first part would never admit a wiped one. We saw
that by reading. The second part makes the manager keep a set for each server that only grows, towards all 40,000 volumes.

## The options

| option | verdict |
|---|---|
| Keep the rule, and make logs of t − 1 members meanwhile | A second size of log, with quorums of its own. |
| Give logs their ids from one counter, and admit a server above a floor | The counter must survive a restore of the manager, and a server that is not behind still needs the old records. |
| **A log's seat names the server's run** | Chosen. |

The manager numbers each server's runs, and admits every run at once. A server speaks for a log in two cases:

- The log was made during this run. Its whole history is then in this process, whatever the disk was.
- The disk has not gone back since the log was made, and the manager has sent a record with this log during this run. A retired log never qualifies, so nobody needs to remember who served it.

That deletes both parts of the old rule. A wiped server is mute in its old logs, and a full member of the next ones. The model's other rules stay: the position stands still until admission, so that an old disk
cannot catch up and pass at its next start, and an admission is for one run.

This rule is not in the model, so the simulator is its only check.
