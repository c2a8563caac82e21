# 0136. S6: a stranger stopped a server with TLS records that end no frame

## How it showed

A host with no grant sent only key updates on 64 links to each of two servers. A guest fell from 1,022 pairs of a write and a read
a second to 1.1, while the health stayed `ok`. Records of one byte did nearly as much.

## The cause

A key's share of a turn was spent only when a frame came. One read holds 10,000 such records, and each link got one read in every turn.

## The fix

- Every read is charged to its link's key, whether or not a frame comes of it. So is the read that ends a link.
- A short record that ends no frame uses up one of 64 credits, and any other record earns two. A link without credit is closed, and so is
  one that changes its key a ninth time within 65,536 records of the last change. This holds on dialled links too.
- The manager had no shares by key. A key now gets 10 ms of each turn there.
- A dialled link's share of a turn ends after 0.5 ms, including what the caller does with its frames.

## The tests

- `key_updates::`. The first form of these tests used hundreds of threads, and compared two rates. They now assert that the
  guest's calls end, and that each attacker's link is closed although no time limit would close it.
- `a_read_that_ends_no_frame_is_reported` and `a_server_whose_frames_are_costly_to_handle_gets_a_short_share`.
- No test shows the manager's share by key, or that a server defers a key for reads that end no frame.

## The cost

The clock is read once for each frame on a dialled link. A peer's TLS library must not cut frames into many tiny records.
