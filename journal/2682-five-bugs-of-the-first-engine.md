# 2682: Five bugs of the first engine, tried on the second

[Entry 1685](1685-a-second-reading-of-the-changed-checks.md) lists five open bugs whose tests were never ported. A model has now told their stories to the real manager, members and holders, on a paused clock.

| bug | result | test |
|---|---|---|
| [Servers wait for a manager that has died](first-engine/0304-a-recovering-manager-that-dies.md) | Gone. A promise covers only proposals, and a signed record is taken from anybody. | `a_server_takes_an_earlier_terms_fence_from_a_host_after_the_manager_has_died` |
| [A slow server does not get in sync](first-engine/0911-a-server-that-is-slower-than-the-load.md) | Not seen with a disk that takes 0.5 s for each sync. One that is throttled below its load was not tried. | `a_server_that_is_slower_than_the_guest_gets_in_sync_under_its_load` |
| [No member of an old record is left](first-engine/1320-no-member-of-an-old-record-is-left.md) | **Open.** | `a_host_reads_without_the_manager_though_no_member_of_its_record_is_left` |
| [A scrub repeats old findings](first-engine/1386-a-scrub-repeats-old-findings.md) | **Open.** | `a_scrub_repeats_no_findings_after_a_restart_of_the_manager` |
| [A liar takes a name for good](first-engine/1411-a-liar-takes-a-name-for-good.md) | Gone. A record whose groups are unknown holds no name. | `a_liar_that_shows_a_volume_without_its_groups_takes_no_name` |

**The old record.** A host that hears no manager knows only servers that are off, so nobody can tell it of the others. `server remove` refuses meanwhile, so it takes an admin who switches all the drained servers off without that. A cure needs servers that dial hosts.

**The scrub.** Which findings have been shown is not stored. If a server was down during a scrub, the next manager takes them all for new. To clear them when they are shown needs no new format, but would lose them if that answer were lost, which is worse than to repeat them.
