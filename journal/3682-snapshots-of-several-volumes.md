# Snapshots of several volumes at one point

A database with its log on a second volume cannot recover from two snapshots that are taken in turn: the later one can have a page whose record the earlier one lacks.
What is needed is a cut in the order of the writes. If a snapshot has a write, the others must have every write that was acknowledged before that began.

| option | why not, or why |
|---|---|
| The gateway holds the writes of all the volumes, and each holder commits | The shortest pause. But it works only on one host and not for shared volumes. It needs new demands, and a second way for a host that is dead or deaf. |
| Each holder stops acknowledging at its pin, until the manager says that all are pinned | It works across hosts, but needs the same new demands and the same second way. |
| The manager fences all, and lets each reopen once all fences are confirmed | The first design, and wrong. A holder that has not heard of its fence can still place an entry on the few members that have not either, and its closer may adopt that. The entry may depend on a write to a volume that has reopened. |
| The manager fences all, and lets none reopen until all are pinned | Chosen. It is the second way of the first two options, alone. No host, server or record changes, and no host's word is needed. |

The steward closes each log and releases the volume. For a shared one it would begin the next log in the same commit, so while the set is open that commit is told that the volume has no sharers.
Even an idle volume is fenced, since a proposal that gives it a holder may be on its way, and that holder's commit would make the pin while it goes on writing.

The members of a set are stored, so a manager that restarts goes on holding them. The rows stay with the snapshots. Without them, a repeated command could not tell its set from snapshots of the same names that were taken one by one.

A set that has not ended in 15 s is called off, since one volume whose servers have just died would otherwise hold all the others.

## The pause

One thread wrote 4 KiB to each volume in turn, on six servers of the dev profile. The machine had a load of 130 on 20 cores, so these are upper bounds. Each cell is the range of three sets.

| volumes | the command | the longest write | the longest in the second before |
|--:|--:|--:|--:|
| 2 | 182–267 ms | 90–116 ms | 20–57 ms |
| 8 | 199–364 ms | 122–188 ms | 10–23 ms |
| 32 | 505–795 ms | 343–621 ms | 13–81 ms |

A close takes longer with a fuller log. If the pause ever matters, the first option can be added for volumes on one host, with this one behind it.
