# 1310. The manager's search with a careless admin

CI played five modes of `hostile_schedules`, and in none did the admin use `--force` against the manager's warning. All 240 sensible modes were then played. Two checks failed, and both demanded too much.
Thinking about the first has found a true bug, [N1311](1311-new-groups-helped-a-revoked-admin.md), which the search cannot meet, since it has only one admin.

**"A confirmed revocation is undone"**, in seeds 2619, 2827 and 2890 of mode 1007, and in about one run of a thousand with `FORCES`. The manager is on a copy from before the revocation, and has heard no group.
Its own key vouches for the admin, who forces it on. No server has shown it the revocation, so the key is registered, and no manager could know better. That key opens nothing, since an opening waits for one of
the volume's groups, and any group that is heard shows the revocation.

The check now excuses just that state: the mode has `FORCES`, some server is unheard, and no group is known. A new check demands that a key gets no new grant once its revocation is confirmed. Its control is `the_search_lets_no_revoked_key_get_a_grant`.
`the_search_lets_a_forced_manager_lack_a_revocation_until_it_hears_a_group` builds the state with m-1 members, and plays the three seeds. `the_search_lets_no_manager_lack_a_revocation_that_has_heard_a_group` shows that the check fails with m.

In that state the manager does renew a reader's or a sharer's grant, as in seed 3431107 of mode 431, and the new check allows for that. Such a grant is no good, since 2f+1 correct members of each group refuse the key itself.

**"An epoch fell"**, in seed 1911039 of mode 911. Three members held a lost move, and so did a server that had left the group earlier. The check counted four, and took the move for one that may have had effect. It now counts only
the record's members, by any key that they have had. `the_search_does_not_count_an_earlier_member_among_those_who_hold_a_move` builds that case and plays the seed, and `the_search_lets_no_move_be_undone_that_m_members_hold` is still the control.

**In CI.** `hostile_schedules_with_a_careless_admin` plays 15 seeds in each of four modes with `FORCES`.
