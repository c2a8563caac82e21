# 4122: Lost requests were sent again at a trickle

**Found by** an independent test of the limits, by a model.

**How it showed.** Two servers hung for 10 s beside 32 guests. When all six were well again, the guests waited 75 s more. With no fault at all, a burst of large writes left a gateway and its servers idle for 15 s, while writes waited 18 s.

**The cause.** The links lost requests and told nobody, in four places:

- A link that was dialled anew for its silence took its frames with it, and so did the pause before the next dial.
- A link's queue dropped all beyond 32 MiB, even what a task awaited.
- Stalled links dropped their frames once they had 32 MiB together.
- A link that had yet to agree on a format kept only 256 requests. That is every new link of a release with two formats.

The driver had to guess which requests were lost. It put a repetition off for as long as the server answered any earlier request. When many were lost, each one's repetition thus put off all the later ones.

**The fix** is in [4123](4123-a-link-delivers-or-says-so.md), with its cost. No awaited request is dropped, a link's successor has all requests asked about at once, and the guess is gone.

| on four cores, one run each | before | after |
|---|--:|--:|
| two servers hang for 10 s: the last write ends so long after, s | 75 | 0.5 |
| the host is cut off for 11 s, s | | 0.9 |
| 3 GiB in writes of 4 MiB: in all, the slowest write, and idle, s | 27; 18; 15 | 5.6; 3.1; 0 |
| deep queues of 4 KiB to blocks of 64 KiB: the same | | 8.6; 7.8; 0 |

**The tests.** In `crates/links/tests`, with a driver whose clock stands still: `no_awaited_request_is_dropped_however_many_wait_for_a_link` and `the_requests_of_a_silent_link_are_sent_again_as_soon_as_it_is_replaced`.
In the simulator, `requests_that_a_server_has_swallowed_do_not_wait_for_each_other`. All three failed before the fix. `requests_that_were_lost_with_their_links_wait_for_no_timer` uses the simulator's new step, which replaces a server's links and loses what they carry. Stormy seeds take that step too.
