# 1422. N1422: a test asked too early which server a recovery waits for

**The test is fixed, and the product is unchanged.**

**How it showed.** With random delays of up to 300 ms in the servers' reports, `a_manager_on_an_old_copy_finds_that_out_from_servers_that_have_all_restarted` failed once.
`manager resume` was refused, as it must be, but it named "server-0, server-1, server-2, server-3, server-4 and 1 more", and the test looked for `server-5`.

**Cause.** The test waited only until the recovery had begun. No server need have shown all its records by then, and the refusal names at most five.

**Fix.** The test asks again until the refusal names the absent server. Every try must still be refused.

**Test.** For a trial, every server slept for 500 ms before each report. The test then failed 3 times of 3 without the fix, and passed 3 times of 3 with it.

**Cost.** None.
