# What the operator is told

## A repeated command

A program that loses an answer runs the command again, and must tell "done already" from "failed".

| option | for | against |
|---|---|---|
| Exit with 0 | The simplest for a driver. | `create v && import v` would overwrite another's volume, where it used to stop. |
| Exit with 1, and tell only in JSON | Nothing changes. | A shell script must parse JSON. |
| **Exit with 3** | A test for "not 0" works as before. | A test for exactly 1 must change. |

The error's JSON goes to standard output, so that standard error keeps the words that programs match today.

The first version gave 3 for any name that was absent. An existing test, which deletes a mistyped name, showed that this was wrong, and a renamed volume would have passed for deleted.
The manager keeps deleted volumes and retired keys for good, so it now asks those. It also withholds the answer until the servers have confirmed the first attempt.

## One host's condition

The wish was that no single host makes the cluster unhealthy. The promise is that a guest's hang shows in the health. Both hold where no guest can hang against the admin's will: a wait for a rate limit, an attachment
to a silent gateway that has never served it, and one that a full gateway could not serve. Where they conflict, which is a gateway that has served guests and is now silent or stuck, the promise wins.

## Maintenance

A switch for the whole cluster would also keep a disk that dies elsewhere from being replaced, and could be forgotten. A longer `grace_seconds` has the same faults, and needs a restart. So maintenance names servers,
expires, leaves the health alone, and lapses in any group that loses a further member.

## A new name

A renaming counts as confirmed once its record is signed. A wrong guess was that this needs 3f+1 servers, as a deletion does. It needs 2f+1, because no server has to act on it, and a restored manager asks a quorum.
Until then the old name is not free, and a second renaming waits: a restarted manager would take a proposal with a third name for a sign of an outdated state.

## Units

`GB` stays a power of 1024, because changing it would silently shrink what scripts create. `1Gb` is refused as bits, but `1gb` is taken as bytes, since it has no capitals to tell them apart, and was accepted before.
