# 0138. S8: half-made handshakes let no new link into a busy server

## How it showed

One host replayed a ClientHello about 5,000 times a second to each of two busy servers. A gateway that restarted wrote nothing
until the flood ended, after 40 s.

## The cause

A turn accepted 8 connections and made 8 steps, though a handshake needs two. When the table was full, its oldest handshake
was dropped after 500 ms, even if it was waiting for the server. So every link was dropped before its second step.

## The fix

- A handshake is dropped only if its *peer* has been silent for 500 ms. Its silences add up ([0310](0310-trickled-handshakes.md)).
- A handshake may take 32 steps, so that a peer cannot keep its place by trickling bytes. A step without cryptography counts as an
  eighth of one, and so does accepting a connection.
- When there is no room, an address with more than 128 handshakes gives way: its new connections are closed at once, which keeps the
  backlog short, and another address's connection takes the place of its newest one.

## The tests

`half_handshakes::`, in the crate `net`. The first form of the test needed 19,000 descriptors and several cores, and would starve
the tests beside it. The present ones have a table of 160 handshakes and a simulated clock, and one adds trickling from another address.

The first form was run once with the fix, on a busy machine. The flood reached 28,700 connections a second from the gateway's own
address, the first write took 4.7 s, and old links went from 624 writes a second to 140.

## What is left, and the cost

A link from the flood's own address gets in by chance, at one of its retries. A flood from 32 addresses or more has no address that gives
way, so new links wait in the backlog with it. A host that makes over 128 handshakes at once may have some refused while the table is full. [N872](0872-a-flood-from-32-addresses.md) has since changed both numbers.
