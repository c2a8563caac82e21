# 1284. N1284: a recovery ended on reports that their servers had given up

**How it showed.** In an attempt to break [N1282](1282-servers-that-are-heard-seldom.md)'s fix. A recovering manager has seen every server's records, and is then cut off with one report of each on its way. The servers give those calls up, and go to
the manager that seemed lost, which grows a volume from 4 to 8 GiB. The old reports arrive just before `manager resume`, and before the news that their links have closed. The manager resumed without `--force`, and with the volume at 4 GiB.
N1282's fix had brought that about. With a manager that is paused instead of cut off, it happened before that fix too.

**Cause.** What a server has shown counts only while it stays with this manager. The manager judged that by when the last report had arrived, and not by when it was made.

**Fix.** A server waits 6 s for a response before it gives its link up. So `resume` counts a server only if its last report follows a response of the last 6 s. Any other must show its records again.

**Tests.** `a_recovery_does_not_end_on_reports_that_a_partition_has_held_up` and `nor_on_reports_that_have_waited_for_a_paused_manager` fail without the fix and pass with it. In a new mode of `hostile_schedules`, reports take up to 8 s
and outlive their links. No earlier mode had a silence on a link that lasted.

**Cost.** `resume` may have to ask again, or need `--force`, beside a server whose reports take more than 2.5 s. That was 3 s before.

**Not covered.** A server whose link is reset leaves at once. If the manager does not hear of the reset, it still counts that server for up to 4 s, as before. That gives no wrong answer, and is no worse than a reset just after `resume`.
`resume` begins a term, so the manager signs nothing for a group until m members have answered in that term, and a server on a new link must first show all its records again.
`a_manager_that_has_resumed_on_links_that_were_reset_signs_nothing_without_the_servers` plays this.

**The other uses of a link.** Confirmations, the staleness check, moves, closes and `can-stop` ask only that a report was made after a certain response. That holds on one link however late the report is, and a restart or another disk
means a new link. A server that was down still has to pass a new sync check before it counts as in sync.

**The search.** The five old modes of `hostile_schedules` passed 2,500 seeds each. With `DELAYS_REPORTS`, five modes ran 1,500 seeds each, and only seed 2594 of mode 1507 failed, with "an epoch fell". There a forced `resume` undoes a lost move
that two old members, a dormant source and the joiner hold. [That is allowed](0304-a-recovering-manager-that-dies.md), but the check counts all four towards m. The check was left as it is.

**An attempt to break it.** A second reader held one server's report up for 0 to 7 s, and had `resume` follow 0 to 3.5 s later. It succeeded in just those runs in which the server would still have been waiting
(`resume_counts_a_server_only_until_it_would_give_its_call_up`, which fails without the fix). `DELAYS_REPORTS` does not guard the fix: 200 seeds of mode 1507 had the same outcome without it.

Of 2,500 more seeds of that mode, 1149 and 30033 failed with "the members never get the manager's records". In both, a restore has lost the new key of a member, so that member is never heard, and the admin forces `resume`.
A volume's record is then held back. By reading, that is [N1324](1324-two-joiners-after-a-forced-resume.md)'s wait, in which new members do not count among the m, and the schedule's admin never joins that server again. Nobody has played that remedy on these seeds.
The same mode without delays passed 3,600 more seeds.
