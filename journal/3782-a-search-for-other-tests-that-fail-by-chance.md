# A search for other tests that fail by chance

After [the fuzz test of TLS](3780-the-fuzz-test-of-tls-failed-by-chance.md), we looked for more of its kind: by reading each use of fresh randomness, of hash maps with random keys and of addresses, and by repetition.

## By reading

| suspect | verdict |
|---|---|
| images of fresh random bytes | They begin with the magic number of cpio once in 65,536, and the import is then refused. They are seeded now. |
| two random incarnations in the manager's stories | They are fixed numbers now. |
| hash maps in the manager's core, and a request's address as its id | We found no outcome that depends on their order. |
| the random nonce in the fuzz target `backup` | Its assertion holds for any nonce. |
| SeaweedFS's ports, from 21,000 | They are safe where outgoing connections begin at 32,768, and [not where those begin at 16,384](first-engine/0088-sharers-without-the-manager.md). This is left as it is. |

## By repetition

The machine had 32 cores and a load between 90 and 600. Most clusters were in memory.

| what | runs | failures |
|---|--:|--:|
| the 384 tests on real processes, one to a process. Cheap and recent ones ran up to 18 times, and the median one twice | 1,643 | 0 |
| each quick test program that has sockets, threads or files | 15 to 67 of each | 2 |

Both failures were `a_clone_goes_straight_to_the_manager_that_has_answered_last`, in 9 runs. It expected the standby to be asked exactly once, but a client passes over a manager whose handshake takes 250 ms. The test now excuses only a call that took that long, and has passed 50 times.

In 414 later runs of the manager's and the fleet's tests, `attaches_and_placement_are_measured` once found 26 groups in place of 24. Its twelve servers had 2 GiB each, and with less than 24 GiB free the first to start claim more than the others.
With 16 GiB free it failed in 1 of 4 runs. They have 1 GiB each now, so the test needs 13 GiB free.

The slow tests ran only a few times, so a rare failure of theirs may have been missed. And a busy machine says little of races that need an idle one.
