# 4051: `snap rollback` and `snap rm` hit another volume than they asked about

**Found by** an independent test of suspected losses, by a model.

**How it showed.** Two volumes swapped names while the question waited. The answer rolled the other volume back, or deleted its snapshot.

**Cause.** With a bare name, nothing was looked up before the question.

**Fix.** Both commands fix the volume's id and the snapshot's first, and check both under the change's stamp. `snap create` keeps to its volumes while it waits. In the API, the waits for a snapshot and a set go by their ids, the wait for a snapshot's deletion repeats the change, and a repeated restore checks the serial and waits as the first did. The other commands and operations were read, and already keep to an id.

**Cost.** A few more requests to the manager for each command.

**Tests.** `a_question_is_about_one_volume_and_one_snapshot`.
