# 2421: No segment is stored under a grant to read

**Found by** one run of the torture test, which was not kept (entry 1600). Its lying host reported that a correct server had stored a segment under a grant to read.

**Verdict.** By reading, the check was wrong. A member consults no grant for a `Put`. It takes one only from the user that the signed record names, and the manager lets only a writer's attachment open a volume.
The check blamed a server by the position that a receipt claimed, which the lab's `bad-tags` liar falsifies. It now goes by the signature. The run itself cannot be repeated.

**Test.** `no_grant_lets_a_host_store_a_segment`, which passes with no change to the member's rule.
