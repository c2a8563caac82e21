# 0663. N663: hundreds of stalled volumes stop a gateway's others

**Still open.** Since the fix of [S5](0135-a-gateways-memory.md), the reserve has a limit. Each stalled volume with blocks of 64 KiB holds 65 KiB of its second half. By counting, about 250 such volumes use it up at the least `memory_bytes`, and about 450 at the
default. The gateway's other volumes then wait. Guests can stall their own volumes, by reading no replies, so this breaks P10. It takes that many attachments to one gateway, which only an admin can make.

**Test.** `a_thousand_stalled_volumes_do_not_shut_out_another` is expected to fail.

**Why the fix of S5 stays.** Before it, 70 such guests took a gateway to four times its `memory_bytes`. Where that ends the process, every volume stops.

**What is left to try.** Where the servers stall the writes, some such number must exist, if memory is to be bounded whatever the number of volumes: a gateway cannot know that a write will stall before it has taken a block of it, and cannot give that back.
That is no proof for guests that stall themselves, since the gateway could hang up on those. It could also set a block aside for each attachment, and refuse the attachments that its memory does not allow for. Neither was tried.
