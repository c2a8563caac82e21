# 0872. N872: under a flood of handshakes from 32 addresses, new links got in only by chance

**How it showed.** `lab/reproducers/handshake_flood.py` replays a ClientHello from 64 addresses, and restarts a gateway three times. With the manager flooded at 68,000 attempts a second, on a very busy machine, the guest waited for up to 67 s.
With two servers flooded it waited for about 3 s.

**Cause.** [An address gave way](0138-half-made-handshakes.md) only if it had more than 128 of the 4,096 handshakes. If none did, connections were accepted only as fast as handshakes were made, so the backlog filled and the kernel dropped most new ones. A link that did get in
waited twice behind the whole table.

**Fix.** An address gives way if it has more than 16. And the last step of each turn is kept for links of other addresses (`crates/net/src/links.rs`).

**Test.** `hosts_that_flood_from_32_addresses_keep_no_other_host_out` fails without the fix and passes with it. The older tests of `half_handshakes::` are played at the new number, and also at 128, so that the same addresses give way in them as before. In one run of the script with the fix, at 47,000 attempts a second, the guest waited for under 4 s after the second and third restart, and all three were over in 11 s.

**Cost.** A host that makes over 16 handshakes at once gets seven of a server's eight steps in a turn, and may have some refused while the table is full. It then dials again.

**What is left.** Nothing but its address tells a correct host from a flood before its handshake ends. So new links still get in only by chance if the flood has 256 addresses, or comes faster than a node can accept and close connections. Links that are up go on, but a node that restarts may wait for as long as the flood lasts, which breaks P10 and P22.
`hosts_that_flood_from_256_addresses_keep_no_other_host_out` is expected to fail. A lower threshold would only raise the number of addresses. To prefer the addresses that known keys have lately used was not tried.
