# 1385. N1385: a takeover just after a manager's start was refused

**Fixed.** It came with the fix for [the rest of N870](0870-a-takeover-by-a-full-gateway.md), and was found in an attempt to break that.

**How it showed.** A manager had just started or taken the lead, and nothing else was faulty. An admin moved a volume to a gateway that had 252 volumes and room for more. The manager held the request until the servers had reported,
and then refused it, since the gateway's first watch came a moment later. The command does not ask again.

**The fix.** In its first 4 s, the manager holds an attachment to a gateway that has so many volumes until that gateway has named its limit.

**Cost.** Such an attachment can wait for those 4 s. A gateway that takes longer to find the manager is still refused a takeover, with a message that says why. No format changes.

**Test.** `a_takeover_just_after_a_start_waits_for_the_gateway_to_name_its_limit` fails without the fix.
