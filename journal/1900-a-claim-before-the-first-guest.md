# 1900: A claim before the first guest

`fence_is_a_pause.py twin` failed once in CI, at a load of 100. The first guess was commit 5d418f51, which came just before. It had no part in it.

The unchanged script failed in 1 of 6 runs at that load, and in 6 of 8 beside a manager that was stopped for up to 0.6 s at a time. Both causes were in the product.

| what a user saw | cause | fix |
|---|---|---|
| A paused gateway woke, stopped a later process with its key, and made its guest's old writes on top of that one's. | It had taken the writes before its claim was answered. A claim that another has overtaken is made again, and then wins. | A guest's negotiation waits until the claim is answered. |
| The two processes stopped each other, and nobody served the volume. | The first claim had taken effect unanswered, and the twin's had voided it. The second had the same incarnation. | Each attempt draws a new one. |

Two other fixes were rejected. A process could give up when its claim is overtaken, but the late claim of a dead predecessor looks the same, so a plain restart could lose the volume.
The negotiation could wait until the volume is open, but a close can take far longer than a claim.

The price is that a guest which reconnects to a restarted gateway waits up to 100 ms longer. While fewer than 2f+1 members of the log answer, it waits in its negotiation, and no longer in its first request.

One attempt was wrong: asking for readiness only after the claim counted as a standby's read, and slowed the holder. Two system tests caught it.

`paused_before_its_claim.py` aims at that moment, and fails without the fix. With it, the unchanged script passed all 8 runs beside the stopping manager.
