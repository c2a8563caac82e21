# 4161: How a message grows in format 12

**The problem.** Release 0.4.0 is the first that must talk to an earlier one, and about ten fixes want a field in some message. Messages are Borsh, which has no tags, so a peer of 0.3.0 cannot skip a field. CONTRIBUTING said to keep the old layout of a changed message in a module of its own.

| option | what one field costs | |
|---|---|---|
| The old layout in a module | A copy of each type from the field up to `Request` or `Reply`, and conversions both ways. `AdminRequest` has over 50 variants | too dear, and easy to get wrong |
| A list of additions after the message, as a volume's record has | A way to name the field's place, such as one view in a list inside a status | good only for fields near the top |
| Tagged messages, such as Protobuf | Nothing, but both protocols would be written twice for this release | too large |
| **The field looks at the frame's format** | One attribute | chosen |

Borsh gives a field no context, so the frame's format is in a thread-local for as long as one frame is encoded or decoded. The danger is a type that is also signed or stored, whose bytes would then depend on the peer. So outside of a frame such a field fails to encode, and the first test that signs or stores it fails.

Signed records grow by additions, as before, and the manager's state by new tables, which 0.3.0 leaves alone.

The bytes of 0.3.0's messages are pinned in a file that never changes, and the fixture is encoded in both formats. The tests of neighbouring releases run the real 0.3.0, so the patch that made up a next release is gone.
