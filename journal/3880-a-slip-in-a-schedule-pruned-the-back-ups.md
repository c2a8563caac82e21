# 3880: A slip in a schedule would have pruned the back-ups

**The problem.** `backup.toml` says what pruning keeps, and pruning deletes for good. Three slips were accepted in silence, and each keeps far less than its writer means.

| written | meant | understood |
|---|---|---|
| `keep_within = 7`, or `every = 1` | days | seconds |
| `keep_last = 0` | no limit, as in many other programs | only the newest chain |
| a rule for `"*"` above one for `"acme:*"` | a longer retention for that tenant | the second rule never applies |

**How we knew.** A model that was new to the project changed the example of BACKUPS in 26 ways, as people type. `backup verify` accepted these, and `retention_of` shows what pruning would then have kept. We did not let it prune.
A byte order mark, CRLF, and a secret in groups or capitals were all read rightly, and the other slips were refused by name.

| option | verdict |
|---|---|
| Take a bare number for days | It would differ from every other time in the product, and `every = 3600` would become ten years. |
| Refuse only small bare numbers, as for rates | `keep_within = 365` is as likely a slip as 7, so no threshold is safe. |
| Warn in the log | The service prunes before anybody reads it. |
| **Refuse all three when the file is read** | Chosen. The other files' times have `_seconds` in their names, and these two do not. No release has had this file, so nothing breaks. |

A rule that several earlier ones cover only together is still accepted.

`a_slip_that_would_prune_too_much_is_refused` has the cases.
