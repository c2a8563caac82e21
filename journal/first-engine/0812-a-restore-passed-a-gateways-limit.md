# 0812. N812: a restore took a gateway past its limit of volumes

**How it showed.** On real processes. A gateway is at [its limit](0663-hundreds-of-stalled-volumes.md). One volume is detached and another attached, and a restore loses the detach. The gateway then served both (P61).

**Cause.** It opened the oldest attachments up to its limit, and also kept those that were open.

**Fix.** The open ones count first, and the oldest of the others get what is left.

**Test.** `lab/reproducers/limit_after_a_restore.py` fails without the fix and passes with it.

**Cost.** The attachment that has come back is not served until another is detached. The health is `unavailable` meanwhile.
