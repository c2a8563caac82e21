# One secret and one tag for a run of blocks

**Problem.** The design is stated for one block, and a 1 MiB write is 256 of them. Taken literally, each block has its
own secret and its own n tags from each of n servers: at 4+2, 36 MACs made, 30 checked and 1,150 bytes on the wire for
4 KiB of data. These are counts from the design, not measurements: the per-block form was never built.

| option | why not, or why |
|---|---|
| a frame of independent per-block requests | simplest, but tags alone add 28% to the bytes at 4 KiB, and every block has its own retry state |
| a run is one register | a 4 KiB write into an old 1 MiB run would have to rewrite it |
| blocks stay registers; a run shares rank, secret and tag | chosen: the cost of tags is that of one block |

**Why it is safe.** The secret is shown only when every block of the run is durable and above its floor, which is what
it would prove for each alone. A server reports the highest rank in the run, which can only raise the floor. A tag is
given only if it is true of every block. A reader that finishes one block asks for fresh tags over a run of one.

**What it costs.** One contended block restamps its whole run. The limit on stamps is by run too, so a lying writer can
spread a far stamp over its own volume, though still only one step for each write.

**Changed from the design, on the way.**
- A Vouch must show the secret. Its only use without one was "if m accept a far stamp, Vouch at the others", and
  levelling covers that case too. A client can therefore not make servers copy a write that nobody opened.
- A writer whose floor is far ahead was to read the block first. It needs no data, only that correct members reach the
  floor, so it finishes the highest version that each reports (`level.rs`).
- "A block is unwritten if m say so" was first extended to "zero if m say that it is zero". That is wrong, on paper: f
  liars and f laggards say "unwritten", and f+1 have committed a trim whose writer then dies. A later read can leave
  those f+1 out and return the data. The m must name the same version.
- The first guess for a liar's bad tags was to remember suspects and wait for other tags. A liar can then accuse an
  honest member and withhold its own tag, and every write waits for a timer. A refusal needs no sync and comes back at
  once, so the writer just commits again when the next tag arrives, and lingers 20 ms after its result to do so.
