# 0140. S10: a key could pin 256 MiB of the manager, and `join` could overwrite a key

Both were found by reading.

**The manager's memory.** It took frames of 4 MiB on each of a key's 64 links, and applied its limit of 1 MiB only to a whole frame. It now
refuses a longer frame at its first four bytes, and closes a key's oldest unfinished requests while they hold more than 4 MiB together. Each link can still hold what
one read has brought. The test is `a_key_pins_little_of_the_managers_memory_with_requests_that_never_end`.

**`join`.** A gateway's or an admin's key file does not bear the node's name. So a `new-key` token that was used on the wrong machine replaced
another node's key. `join` shows the present key first, and the manager now refuses one that belongs to another node, without spending
the token. `join` also stops if that call fails for any other reason than a used key or token. The test is `a_token_for_a_new_key_overwrites_no_other_nodes_key`.

**The cost.** A key can send at most three requests of a whole MiB at once.
