# 0176. T6: a power cut leaves the ballast empty for good

**How it showed.** `lab/audit/power/ballast.py`: six ballasts of 4,096 KiB had 0, 0, 4096, 0, 4080 and 3712 after a cut.

**The cause.** The file was never synced, and later only its name was looked for.

**The fix.** The store syncs the file, and makes it again whenever it is too short.

**The tests.** The script, which now waits up to a minute for the old sizes and not for a fixed five seconds, and
`a_ballast_that_a_power_cut_has_left_empty_is_made_again`.

**The cost.** One sync when the ballast is made, and two more system calls for each of its files at each measurement.
