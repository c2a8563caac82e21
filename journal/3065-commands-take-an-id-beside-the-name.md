# 3065: Commands take an id beside the name

**Problem.** After two rollbacks of the manager, [a name can mean an older volume](2304-a-name-means-an-older-volume-after-two-rollbacks.md).

**Why no manager can cure that.** Take two runs. In the first, a manager stops and starts again. In the second, another manager meanwhile starts on a snapshot of the same disk, adds servers, gives the name to a new volume on those alone, and stops, and those servers are away.
The first manager has the same disk in both runs, and gets the same messages. So it answers alike in both. If it serves the name, it is wrong in the second run. If it refuses, it refuses after every ordinary restart, and for ever, since it cannot wait for servers that it has never heard of.
Only knowledge from outside tells the runs apart: a store that is never rolled back, or a caller that knows which volume it means.

**Decision.** Each command of `volume` and `snap` takes `NAME=ID`, the form that `manager confirm` already had. The command looks the name up, compares the id, and keeps to it as it already did between its own steps: the stamp of each change refuses it if the name has changed hands since the look.

| option | why not |
|---|---|
| The manager parses the id | Every request's targets, rights and messages would have to know the form, for no more safety than the stamp gives. |
| An id alone | A mistyped number would mean another volume. With both, a slip is refused. |
| Always demand the id | Every script would break, for a fault that takes two rollbacks. |

The bug stays open for a bare name, and for the HTTP API and the library, which take only names.

**Test.** `a_name_with_an_id_means_no_other_volume`.
