# 4080: Only sealed objects condemn a back-up

**The problem.** The pruning of 0.3.0 read a series once, and deleted whatever that reading did not justify: pieces without a manifest, and manifests without a chain. So one wrong reply destroyed data (4081), and so did an honest reading that had grown old (4084). Journal 3702 had argued only about kills and rivals.

**The rule.** What is missing or damaged can only keep more.

- A back-up goes only if its own manifest was read, and a later full one of its volume is a boundary: enough back-ups from there on have succeeded and have all their pieces listed, and all before it are old.
- A back-up that wins its number writes a copy of its manifest, `confirmed`, beside its pieces. That tells it from a failed rival, condemns the pieces of its own volume's killed attempts at that number, and stands in for a lost manifest.
- Half of an id's random bits are now a hash of the other half and of the volume. So pieces without a manifest show whose they are, and an id of 0.3.0, which has no confirmation, shows that it needs none.
- A deletion first writes `deleting` beside the pieces of each back-up, and then reads the series again. A back-up first writes its manifest, and then looks for that mark on itself and on its parent. One of the two sees the other. The mark is a copy of the manifest too, so the next pruning finishes a killed one's work by the same rule.

Both objects are in the back-up's directory of pieces. Release 0.3.0 ignores them there, and deletes them with the pieces. We played 25 back-ups with its command and this one in turns on one bucket, and both restored the oldest and the newest after each. Its pruning keeps its bugs.

None of these other options was built. They lost on paper.

| option | why not |
|---|---|
| Ask again before deleting | It only takes two wrong replies. |
| Overwrite a manifest with a tombstone | Release 0.3.0 then lists damage. A deletion that finds a new child must also undo it, and may be killed first. |
| Let a failed rival delete its manifest | A later back-up may have built on it already. |
| Take a mark back when its deletion is given up | A second deletion may rely on it. A mark that stays only makes the next back-up full. |
| Conditional writes | Some services refuse them, and others ignore them. |
| Keep a killed attempt's pieces until its number expires | It needs no witness, but without a rule of retention they stay for good. |

**What a bucket alone cannot tell.** A killed attempt looks just like a success whose manifest and confirmation are hidden. So a back-up takes the same number only if the cluster agrees: the base's snapshot still exists, which a later success would have deleted, or the manager's note has a lower number. Otherwise it steps over the note's number.
One case is left. Two back-ups run at once, the bucket hides each from both checks of the other, and then hides the manifest and the confirmation of one from a pruning twice, while it lists its pieces. The other back-up of that number is then whole.

**The cost.** A reading of a series lists all its pieces, at one request for each 8 GiB, and gets two small objects for each back-up in place of one. A back-up reads the series twice, and once more if it deletes something. Each back-up and each deletion writes one more small object. A manifest of 0.3.0 that stays damaged, and pieces that a killed attempt of 0.3.0 or of a former volume has left, stay until `backup delete`.

**The test.** `every_kept_back_up_restores_once_the_bucket_is_honest_again` runs up to three commands at once through the real S3 client, and a seed orders their requests. Up to a tenth of the requests fail, land late or twice, or get a stale, short or garbled reply. Three of its failures were its own: it read the clock before a slow command's snapshot, it expected both of two successful twins in the list, and it ordered rivals by their ends.
The first bucket told only single lies, and 60 seeds then missed a planted pruning by absence. Once it hid objects for a while, it found that, and three true faults of our first fix: a namesake's success condemned a hidden back-up's pieces, a failed attempt counted as one of 0.3.0 while the confirmations before it were hidden, and the one in 4086. The ids now name their volumes for the first two.
