# 0133. S3: proofs of attachments were believed

**How it showed.** After a restore, a host that had been fenced from a volume gave it a name of its choice. A host ended another's attachment by claiming its id. A reader borrowed the holder's id
and was told the holder's secret address. Each proof under another id also wrote a line to the audit log.

**Cause.** The attachment's id and the volume's name came beside the grant, unsigned.

**Fix.** Both are in the signed grant, and the proof no longer has fields for them. What is still the node's word is whether a key that the back-up lacks is a gateway's or a library client's, which gives no right.

A separate receipt from the manager would have left the grant alone. It was not built: a standby that takes over holds a newer grant than its last receipt, and a receipt that is not bound to one grant would bring an ended address back.

**Tests.** `lying_hosts::`. The liar there now alters the grant and keeps its signature, since that is the only place left for the lie.

**Cost.** The grant's format has changed, in the data protocol, the control protocol and the manager's database. A grant is up to 76 bytes longer, and the servers of a volume learn its name.
