# What had decayed in the check of the promises

## The problem

Since 0.2.0 only the short form of `lab/promises/strict.py` had run. A model that wrote none of the product played all of it on eda35734, with the seed 1335642104, at a load of five to fifteen times the machine's cores.
Of its 107 runs, three reported a broken promise and four could not be finished. No record was wrong. For each of the seven we had to tell the rig's fault from the product's.

## The seven

| run | what it said | the cause | the cure |
|---|---|---|---|
| `hoarders` | P10: a correct host's write hung for 40 s. | The rig's relay. See below. | One search and one poll for all links. |
| `lying_holders` | P5: a segment without a certificate was committed. | The lab's liar. See below. | It looks for its own mark. |
| `disks` | P25 | It was stopped after 16 minutes, and any exit but 0 counted as broken. Its 133,108 calls were linearizable. | A run that is out of time is unfinished, and its record is still checked. |
| `cut_seat_changes` | It had missed its aim. | A gateway that crashes forgets its count, and every round had crashed it. | It plays on until one is counted. Our first cure made a record with no fault first, and a second reader saw that this met the aim by itself. |
| `differences` | Nothing was cleaned. | It wrote for 10 s to provoke the cleaner, which was too little at that load. | It writes for up to 40 s. |
| `linux`, and its control | No image. | The machine could not fetch the kernel. | None needed. |

### The hoarders

It looked like the product's: with the large writes repeated for two minutes, four runs of four hung, and one run of 0.2.0 did not. We first suspected a Put that a full server had dropped and nobody sent again, and then the servers' limit on handshakes from one address.

At the stall, `ss` showed that four new links of the correct gateway had sent a ClientHello 43 s before, and that **about 180 connections waited to be accepted by each of four relays.** The servers' own queues were empty.
A gateway now has links for each of its threads, and dials them when it first needs them. So 25 hosts that were cut off left some 1,600 dead links in the relays, each with a Python thread that polled its cut every 10 ms. And the correct host, which used to dial only at its start, now dialled amid that.

What remains true of the product: a write that is given to a thread without links waits for their handshakes, even while other threads' links to those servers work. So a flood that keeps new links out now reaches a running guest too.

### The commit without a certificate

The liar called it a breach if the volume's count of commits rose during its attempt. But the story takes snapshots meanwhile, and the manager's log showed that the steward had deposed the liar a second before, and so had committed.
We paused a liar during a snapshot twelve times. Once the count rose, and the commit had the steward's generation 6, and not the liar's 2. The records of the failed run were gone by then, so for that run this is an inference.

## What had become weaker without failing

| what | the cure |
|---|---|
| Deletions went to the trash, so no restore met a volume's last record, and no full disk was freed by one. | They purge again. Three new runs keep the trash. |
| A server's file has 700 MB of slots that are only allocated, which took nearly all of the flipped bits. | As many flips again are aimed at written bytes. |
| No recorded sharer sent a write again, so nothing tested who is shut out. | `shut-out`. Its control, whose copies come as a new guest's, breaks linearizability. |

The first control for `shut-out` only crashed gateways, and found two violations in twelve crashes. Its guests now also hang up with replies unread, which gave eleven in a shorter run.

The trash, sets, back-ups, encryption and the handover have parts of their own now.
