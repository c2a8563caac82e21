# Failures come last

**Problem.** CI shows the end of a long log. A failed test's name and message were far above it, and the first stage that failed hid all later ones.

**Decision.** `cargo xtask test` runs every stage of tests, and ends with the stages' durations and each failure's name and message. A failed lint or build still ends the run.
A stage's output passes through a file, since a pipe would stay open while any process that a test has left behind runs.

The reproducers start longest first. `power/setup.py --only restore` takes about 360 s, and used to start late and end last. It cuts the power at every change that a restore makes, and each
restored manager then waits 4 s for servers before it resumes. That wait is the product's, so it stays.

Two more sources of chance were found by reading, and were not seen to fail here.

- **A pause that had not begun.** SIGSTOP takes effect only when a thread has taken it. The Rust harness and `control_plane.py` now wait for that, as `rig.py` did.
- **`qemu-img create -f luks`** is known to fail with "Unable to get accurate CPU usage". The likely cause is that its first timing of SHA-256 ends within one tick of the kernel, which is 4 ms here.
  The tests now use RIPEMD-160, which measured seven times as slow. On a busy machine neither hash failed in 175 tries, so this cure is unproven.
