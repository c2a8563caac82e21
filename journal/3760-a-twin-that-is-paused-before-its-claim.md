# A twin that is paused before its claim is the later process

## The problem

`fence_is_a_pause.py twin sent` failed once in CI on eda35734, with "both processes write": a gateway that should have been fenced had acknowledged a write. It then passed 30 times of 30, and the log was gone.
[`ClaimAndOpen`](3640-a-claim-opens-the-volume.md) had just changed how a process takes its attachment, so we treated it as a loss.

The script restarts the twin g1, waits for "serving guest (Exclusive)" in its log, and pauses it. The first gateway g0 then takes the attachment back, and g1 must not write when it goes on.
But a gateway logs that line before it sends its claim.

## What we found

A relay between g1 and the manager held the claim, or its answer, while g1 was paused. After g1's write, both gateways were asked to read and write, g0 also on a connection that it had had before.

| g1 is paused | g1's write | g0 afterwards | g1 reads |
|---|---|---|---|
| before its claim reaches the manager | acknowledged | hangs up, and refuses new clients | its write, and g0's last one |
| after that, and the answer is lost | acknowledged | the same | the same |
| with the answer in its socket | refused | reads and writes | refused |
| once it has let a client in | refused | reads and writes | refused |

Each row was played once. The first two give CI's failure. df0ac033 does the same in the first, second and last, with a restart of g0 in place of its taking the attachment back. So `ClaimAndOpen` has no part in it, which was our wrong guess.

No write is lost and no read is stale. A process whose claim is overtaken before it is answered claims again, and so becomes the later process and fences the other.
It has [let no guest in](1900-a-claim-before-the-first-guest.md) by then, so it is as if it had started later. The script took g1's success for proof that both write, and never asked g0.

## The options

| option | what became of it |
|---|---|
| A process gives up when its claim is overtaken | Rejected as in 1900: a dead predecessor's late claim looks the same. |
| The gateway logs the line only after its claim | Not done. A gateway that waits for its claim would then log nothing, and other scripts wait for just that moment. |
| **The script waits until g1 lets a client in** | Done. That is the product's own sign of an answered claim. |

`late_open.py lost` and `restore_before_a_close.py` paused a gateway at the same uncertain moment, and now wait in the same way.
`paused_before_its_claim.py` plays the other order on purpose. It now also demands that only one of the two processes serves the volume.

## Are there more of its kind?

The rig polls every 50 ms, so a script that acts too early usually acts late enough. For one experiment it polled a log every 0.3 ms, and a command every 5 ms.
The old script then failed in 2 of 3 plays, with CI's message, and through no relay. The 280 cases that may wait in that way and take under 100 s all passed, on 92f466b6.
That finds more than repeating does, so try it first on a script that has failed once.
