# A fuzz target for the records of links

`net/src/record.rs` decrypts whatever any caller sends after its handshake, and had no fuzz target.

| option | verdict |
|---|---|
| play each script against rustls too, as the target `tls` does | The two differ on purpose in a dozen places, such as alerts and split messages. Each needs an excuse, and an excuse also hides a link that gives up too soon. |
| a real `Links` on a socket | It needs no export, but the kernel would decide where the stream is cut. |
| a model of RFC 8446 in fifteen lines, and the record layer on buffers | Chosen. The link must give exactly the data before the first bad record, and must end there. It also allows false lengths, which `tls` has to leave out. |

The target `records` failed on its first run. A link took a record with up to 16,624 bytes of text, where the RFC allows 16,385: it checked only the limit on the encrypted body, which leaves 256 bytes for a tag of 16.
That did no harm, since the room for a record follows from its length. No correct peer sends such a record, so a link now refuses it, and with that the target passes.

The target damages records by flipping bits, for [the reason that CI taught us](3780-the-fuzz-test-of-tls-failed-by-chance.md).
