# The TLS of a session that has moved

## The problem

After [a handover](3341-a-gateway-hands-its-connections-to-its-successor.md), 300 lines of our own do the records of an NBD client's TLS 1.3. We want no home-made cryptographic protocol code, and this had only two unit tests.

## The ways to delete it

| option | why not |
|---|---|
| rustls's unbuffered interface | It too can only begin with a handshake. |
| rustls's `KernelConnection` | It derives the next keys, and leaves the records to its caller. It cannot be saved either, so it would not even do that after a move. |
| Kernel TLS | The kernel that we test on is built without it, so no test could run it. Where it is a module, a gateway cannot count on its being loaded. Alerts and changes of key would still be ours, and before Linux 6.14 a change of key ends the session. |
| rustls's `MessageEncrypter` and `MessageDecrypter` | They would take over the nonces and the padding, about 30 lines. But outside rustls only keys of 32 bytes can be made, so AES-128-GCM, which every client must offer, could not move. |
| The old process stays as a relay | A security upgrade would leave the old code facing the network for as long as a guest runs. The rules for hang-ups also count the bytes that the client's host has acknowledged, which a relay hides. |
| TLS sessions are closed, as those of TLS 1.2 are | It breaks the promise for just the guests that are on other hosts. |

So the code stays, with the fuzz target `tls`. One script is played against a session that stays with rustls and one that keeps moving, under all three ciphers.
The client first behaves, and changes its keys. Then it encrypts records of any type, length and padding, of which some are damaged on the way. The session that moves may be stricter, but must never give a byte more.

## What it found

The target failed on its first run, in a tenth of a second. A reading had just suggested the first of these, and the others were mended with it.

- **An error did not last.** After a record that could not be decrypted, the next one could. The session mostly hangs up at the first error, but its look at a departed client's unread input ignores one, and reads on later.
  Somebody on the path could thus have cut a record out of the stream.
- The end of the input did not move with the session, so records after a `close_notify` counted again.
- It took records of up to 239 bytes too many, with any outer type, and a `close_notify` of any level.

The links between nodes have records of their own too, in `net/src/record.rs`, for speed. There an error ends the link at once, and the tests run against rustls.
