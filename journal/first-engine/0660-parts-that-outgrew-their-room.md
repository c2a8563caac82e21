# 0660. N660: one NBD client stopped all of a gateway's volumes, with parts that outgrew their room

**How it showed.** On a gateway with 640 MiB and one worker, one client began a long write on each of 750 connections, one byte before the end of a block. It then sent that byte on each. Another volume's guest was not served
within 40 s. The fix of [S5](0135-a-gateways-memory.md) had caused that.

**Cause.** A request in parts was charged a block and its present part, and its next part never waits for room. So each request that was let in with a part of one byte then doubled its charge, and together they passed the whole reserve.

**Fix.** The block is now the least that the request is charged, and its part counts towards it (`crates/gateway/src/parts.rs`). A part of up to a block thus adds nothing, and a larger one takes room that is there.

**Tests.** `lab/reproducers/reserve_used_up.py growth` fails without the fix and passes with it. `a_request_that_gets_no_more_room_is_charged_no_more_than_at_its_start` follows one write's charge.

**Cost.** The block that is no longer charged held no data. But the reserve now takes twice as many requests in parts, and so really fills up.
