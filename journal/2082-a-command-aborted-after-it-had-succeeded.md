# A command aborted after it had succeeded

**Found by** a run of the end-to-end tests on an overloaded machine.

**How it showed.** `volume import-diff` printed that it had imported its snapshot, and then died of SIGABRT without a word. A script would take that for a failure.

**Cause.** AWS-LC seeds each thread's generator of random numbers at its first use, from a global one. A destructor frees that at the exit, and a thread that
is seeded later calls `abort`. A short command can end before its watcher's thread has begun its first handshake with the manager. Any program that uses the library could do the same.

That run left no core. The cause was read in AWS-LC's source, and then shown on the unchanged command, with a preloaded library that held the watcher's `connect` back until the exit:
19 of 20 imports and exports ended with status 134. A slow exit alone showed nothing in 300 runs.

**Fix.** `crates/net/src/random.rs` seeds a thread before its first handshake, under a lock that an `atexit` handler takes for good. With the same preloaded library, 40 of 40 commands succeeded.

| other option | why not |
|---|---|
| Join the threads | They may wait for a manager that is away. |
| End `main` with `_exit` | It does nothing for programs that use the library. |
| Build AWS-LC without its jitter source | That takes a variable in the environment of every build, also of the library's users. |

The API's and NBD's TLS ports do not make their handshakes through this crate, and are not covered.

**Test.** `a_threads_first_handshake_does_not_abort_a_process_that_is_exiting` dials from the process's last destructor. Without the fix it ends with SIGABRT.

**Cost.** One lock for each thread, once.
