# 3883: Where a back-up's CPU goes

**The problem.** A full back-up should have 0.8 of an export's rate, and [had about half](3702-back-ups-are-chains-of-sealed-differences.md#the-rates). Would a change to our code close that gap?

**The method.** One volume with 512 MiB of random data, on a dev cluster of six servers, with the package's build at about 5c1f1ce6. SeaweedFS 4.18 ran on the same 24 cores, over plain HTTP, and had already taken one back-up.
`volume export` to `/dev/null` and `backup create --full` took turns. The machine's load was about 300, so the wall times say little, and we counted CPU time.

| CPU-seconds | export | back-up |
|---|--:|--:|
| the command | 0.81; 0.84; 0.79 | 1.88; 1.88; 1.55 |
| the six servers | 0.77; 0.82; 0.77 | 0.87; 0.87; 0.82 |
| SeaweedFS | 0.07; 0.07; 0.06 | 5.90; 5.31; 5.35 |
| wall time, in seconds | 2.4; 2.9; 2.4 | 15.5; 12.4; 9.2 |

**The bucket takes two thirds of a back-up's CPU time,** and more than three times all of an export's. So on busy cores that it shares with the cluster, no change of ours reaches 0.8. The command's own extra second includes a checksum, the encryption, the SHA-256 that signs each request, and sending.

| option | verdict |
|---|---|
| Leave the payload unsigned | Not built. It would spare both ends a SHA-256, but the bucket could then store a piece that was damaged on its way, and only `verify` would notice. |
| More pieces in flight | Not built. It adds no CPU to the bucket. |

The target stays missed here. Whether a bucket with machines of its own meets it is not measured.
