//! The server's own part of the manager's commands, and the reports that answer them.

use stonework_control::{HeartbeatReport, ManagerCommands, ScrubProgress, SignedRecord, Usage};
use stonework_map::{MemberReport, SLOT_BYTES, VolumeId};
use stonework_member::Member;
use stonework_store::Store;

/// A scrub that the manager has commanded.
struct Scrub {
    number: u64,
    /// The store's count of damage at the end of the scrub before. What reads have found since then
    /// is reported with this one.
    damaged_before: u64,
    /// That count at the first report of this scrub's end.
    damaged_at_end: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Reporter {
    scrub: Option<Scrub>,
    /// The volumes whose records the next report shows.
    wanted: Vec<VolumeId>,
    shows_empty_groups: bool,
    wanted_deletions_after: Option<VolumeId>,
}

impl Reporter {
    pub(crate) fn handle_commands(&mut self, commands: ManagerCommands, store: &Store) {
        self.shows_empty_groups = commands.wants_empty_groups();
        self.wanted_deletions_after = commands.wanted_deletions_after;
        self.wanted = commands.wanted;
        if let Some(number) = commands.scrub
            && self
                .scrub
                .as_ref()
                .is_none_or(|scrub| scrub.number != number)
        {
            tracing::info!("scrubbing at full speed, as ordered");
            store.start_scrub();
            let last = self.scrub.take();
            let damaged_before =
                last.map_or(0, |last| last.damaged_at_end.unwrap_or(last.damaged_before));
            self.scrub = Some(Scrub {
                number,
                damaged_before,
                damaged_at_end: None,
            });
        }
    }

    /// All of a report but its address and its accusations.
    pub(crate) fn report(
        &mut self,
        own: MemberReport,
        member: &Member,
        store: &Store,
    ) -> HeartbeatReport {
        let deletions = member.deletions(self.wanted_deletions_after);
        let mut shown = Vec::from_iter(deletions.map(SignedRecord::Deletion));
        if self.shows_empty_groups {
            shown.extend(member.empty_groups().into_iter().map(SignedRecord::Group));
        }
        for records in self
            .wanted
            .iter()
            .filter_map(|&volume| member.records(volume))
        {
            shown.extend(records.groups.into_iter().map(SignedRecord::Group));
            shown.push(SignedRecord::Volume(Box::new(records.volume)));
            if SignedRecord::fill_a_report(&shown) {
                break;
            }
        }

        let usage = store.usage();
        HeartbeatReport {
            member: own,
            usage: Usage {
                used_bytes: usage.used_bytes,
                free_bytes: usage.slots.saturating_sub(usage.used_slots) * SLOT_BYTES,
                slots: usage.slots,
                row_bytes: usage.row_bytes,
            },
            scrub: self.scrub_progress(store),
            shown,
            ..HeartbeatReport::default()
        }
    }

    fn scrub_progress(&mut self, store: &Store) -> ScrubProgress {
        let Some(scrub) = &mut self.scrub else {
            return ScrubProgress::default();
        };
        let progress = store.scrub_progress();
        if !progress.running {
            scrub.damaged_at_end.get_or_insert(progress.damaged);
        }
        ScrubProgress {
            number: scrub.number,
            progress_permille: if progress.running {
                progress.permille
            } else {
                1000
            },
            finished: !progress.running,
            damaged: scrub.damaged_at_end.unwrap_or(progress.damaged) - scrub.damaged_before,
        }
    }
}
