# The fuzz test of TLS failed by chance

CI failed on eda35734 in the fuzz test `tls`: the session that stayed with rustls ended as `Failed`, and the one that moved as `Closed`. The test's inputs are seeded, and it had passed several times.

## The cause

The target plays each script twice, and each play has its own handshake and so its own keys. Damage on the wire *set* bytes of ciphertext to a value. Where it set a single byte, that byte already had the value in one play of 256.
The two sessions then got different streams: one a bad record, and the other a good one.

To prove that, a probe undid each such damage in one of the plays, as luck would.

| the play that is spared | of 3,300 inputs, those that fail |
|---|--:|
| the one that moves | 80, of which 15 with CI's very message |
| the one that stays | 0, since a session that has moved may give up after odd input |
| neither, in one run | 1, which is among the 80 |

With 80 chances of 1 in 256, about one run in four had to fail. So the few passes before had said little. The gateway's record layer is right.

## The options

| option | verdict |
|---|---|
| seed the keys | aws-lc takes the key exchange's randomness from the system, so this needs a fake key exchange, and the test would leave the real handshake |
| repeat the damage until the byte differs | the script would be read differently in the two plays |
| patch a stand-in, and flip the same bits in the record | chosen: what is damaged no longer depends on the keys |

The target is also a little stricter now. A patch that changes nothing, such as one of the length, which is put back, used to count as odd input and so excused a session that gave up.

## The lesson

Seeded inputs do not make a test deterministic if the code under test draws keys. A test that alters ciphertext, a hash or a signature must flip bits, and never set bytes.
