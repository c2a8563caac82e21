# 3241: Two managers of one millisecond fork a volume

**Found by** a seed of [the simulator](3080-the-simulator-runs-the-real-manager.md), and made into a story by an independent test, by a model.

**How it shows.** Two managers run at once, on copies of one database, and their clocks show the same millisecond when each begins its term. The members then take the proposals of both.
In the story one signs a commit as revision 3, and the other a notice. The judge stops there. Whichever record loses takes with it all that rests on it, such as the writes that a commit has freed from the log.

It takes an admin who starts a second manager while the first still runs, which [MANAGER](../docs/MANAGER.md#restoring) forbids. Managers that share an etcd have one database, and each term is above the last.

**Fixed** by the last of these, as [3261](3261-a-term-is-promised-to-one-process.md) tells.

| option | why it is not enough, or not small |
|---|---|
| A member refuses a second proposal of one revision and term | Two sets of 2f+1 members need not meet. |
| Each term leaps by chance | Two clocks that differ by chance already do that. |
| A term gets random low bits | The numbers of volumes are multiples of the term, and must stay below 2⁵³. Two bits are left. |
| A promise names the process, and a member gives it to only one in each term | This is the cure, since two sets of q members meet in a correct one. It changes the protocol and the servers' rows. |

**Test.** `of_two_managers_that_begin_in_one_millisecond_only_one_signs`.
