# Joining, revoking and changing keys

**Problem.** Setting up 600 servers and 5,000 hosts meant copying public keys by hand, in both directions. No key could be
changed, an admin could be removed only by editing a file, and `server remove --force` left a server all its rights until
each of its groups had found an heir, which can take hours, or for ever in a cluster with no spare rack.

## Tokens

| how a machine gets in | |
|---|---|
| one shared secret for the cluster | one leak lets anyone be any number of servers, in any racks, and so more than f of a group |
| a token that the manager signs and does not store | cannot be spent or withdrawn without state anyway |
| the node asks, and an admin approves a fingerprint | a queue that strangers fill, and 5,600 comparisons by eye |
| a token for one name, role and rack, stored as a hash | chosen |

The admin's command draws the secret, so the manager sees it only when it is spent. A spent token keeps the key that
spent it, and answers that key again. My first design forgot spent tokens and said yes to any key that already had the
name: an *expired* token for a new key would then have told the *old* key that all was done. A token is good only while
its admin is, so a thief cannot leave one behind, and a restore voids them all.
A stranger gets one request of 32 KiB, five seconds, and one of 256 places.

## A server's key

It is in the signed record of each group, in the tag keys that it shares with each peer, and under its notices.

| | data moved, for one server of 3.3 TB | |
|---|---|---|
| sign the new key into the same epoch | none | tags and notices of both keys would count together; a thief's notice of the last start number would silence the heir too |
| drain it, and join it again | 6.6 TB; the way back alone takes 27 hours at the default throttle | safe, and needs a spare rack |
| a new epoch, with the same seat and disk | what it missed while it restarted | chosen |

Nothing said in one epoch counts in the next, peers drop the old key's notices, and every start is already treated as one
from an old disk. So the protocol needed only to know a seat by a former key. Revoking is the same step, to a key that
nobody has, followed by the usual replacement. What a new key cannot undo is a thief's lie to a sweep, which may leave the
true disk with a version that the others dropped. So a machine that was broken into is revoked, and not given a new key.

A gateway keeps its attachments, and only its grants are fenced. **The manager's key cannot be changed.** Every node pins
it, so a change would have to be signed by the old key, and a thief could sign that first. The guide says to copy the
volumes to a new cluster.

## What I got wrong

Reading the code for this found an older bug: a member gives up the data of every group that does not name its key, so
**two disks mounted in each other's place emptied both**. A store now records its owner. The same rule would have made the
old process wipe the disk on hearing of its new key; it now ignores that record.

The tests on real processes passed at once, and I took that for enough. Then I added key changes to the simulator's
storms, and over half of the first 1,930 seeds failed, for three reasons ([0020](0020-bugs-found.md)). After the fixes, 12,000 seeds at 4+2,
3,000 at 8+4 and 1,000 at 8+2 pass. The simulator does not yet play a revocation, or a liar that holds the old key.
