# 0280. The simulator took a true accusation of a server that had lost its disk for a false one

**How it showed.** Seed 533693 failed at 4+2, as one of 58,000 fresh seeds. A server was the first to commit a write, acknowledged it, and then lost its disk. It caught up before any other member had
committed that write, which was acknowledged to its caller only later. The writer's next read found the server at the older version, and accused it of `forgot`.

**Cause.** The accusation is true: the server had lost what it had acknowledged, and was faulty for that. The check of [T3](0173-delay-is-no-evidence.md) says that a lie or a loss of data explains
`forgot`, but it allowed the accusation only for a liar.

**Fix,** in the simulator. `forgot` is allowed for a server whose disk has lost data in that run. For every other server the check is as before. The product is unchanged.
