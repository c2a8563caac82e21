# The HTTP API and tenants

A provider's platform had to run the command with an admin's key. It needs HTTP, and tokens that are limited to one tenant or one host.

## Whose volume is it?

| option | names | after a restore |
|---|---|---|
| an owner in the manager's row | one namespace, so a clash tells of another's volume | a relearned volume has no owner |
| an owner in the signed record | a second key in every lookup, command and log line | relearned |
| **a prefix of the name, `acme:web1`** | no clash, and no lookup changes | relearned, since the record has the name |

With the prefix, the right follows from the name before anything is looked up. A name that two volumes bear becomes `recovered-…`, which is nobody's. A colon needs no escape in a URL's path, as a slash would.
Tenants write the whole name: hiding the prefix would mean rewriting every request, reply and message.

Volumes' ids come from one counter, so the API shows none.

## One implementation

The handlers could have dialled the manager as an admin, and judged rights themselves. A quota would then be checked and spent in two steps. Instead each call carries its token into the manager's loop, where `rights.rs` turns it
into an admin's request, and screens the response at the one place where responses leave.

The manager's idempotency keys serve the API too. Half of a key is a MAC of the caller's header under its token, and the other half covers the request as well. That separates tokens, ends the keys with a restore, and shows
a key that is reused for another request, with nothing more stored. A handler waits for a fence by repeating its change.

## Measured

With 3,000 volumes and the database in memory, on a machine at a load of 70 to 170, so all is rough. 64 connections asked for health without a pause. Each cell has the medians of three rounds, taken in turns.

| | `snap create`, which needs a commit | another tenant's `GET /volumes` |
|---|---|---|
| one queue with 16 places for each token: no flood | 65, 77, 68 ms | 3, 3, 1 ms |
| the same, flooded | 76, 69, 76 ms | 671, 696, 661 ms |
| **tokens take turns**, at a higher load: no flood | 88, 82, 95 ms | 2, 4, 2 ms |
| the same, flooded | 95, 112, 120 ms | 28, 23, 24 ms |

A request for health takes about 8 ms there, since it still makes the whole status. Leaving out other tenants' logs only raised the flood from 24 to about 30 requests a second.
The new crates take about twice as long to compile as the manager does.

## What went wrong

- schemathesis found that `4096.0` is an integer in JSON Schema and not in serde, and that the document's `int64` is signed. It also found its own token in the list, and revoked it.
- `unconfirmed` was a 503 at first. A load balancer may take the leader out for that, so it is a 409 with `Retry-After`. A 202 was rejected, because a client would take it for a fence that holds.
- A held request was asked again under the manager's own key, and a held response could follow a volume that was renamed to another tenant meanwhile. Requests are now held as they were sent, and a reply's name is checked again.
- A pending snapshot takes the size that its volume has later, so a resize is charged for those too.
