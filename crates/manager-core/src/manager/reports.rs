//! Passes a server's report through the parts that go by it, and gathers their commands for the response.

use stonework_control::message::{Reply, Request, Response};
use stonework_control::{HeartbeatReport, Refusal, RefusalKind};
use stonework_map::{MemberReport, PublicKey, ServerId};

use super::{Held, Manager};
use crate::ballots;
use crate::changed_disks;
use crate::heartbeats::{self};
use crate::listing::Listing;
use crate::long_polls::Link;
use crate::registry::{Capacity, Principal, RecordRef};
use crate::report_line;

/// No disk has more slots or bytes than this, and sums of such claims cannot overflow.
const MAX_SLOTS: u64 = 1 << 36;
const MAX_ROW_BYTES: u64 = 1 << 48;

impl Manager {
    pub(super) fn takes_changes(&self, link: Link, key: &PublicKey) -> bool {
        let principal = self.registry.principal(key);
        matches!(principal, Some(&Principal::Server(it)) if self.liveness[it].takes_changes(link))
    }

    /// Takes the report, or has it wait in the line.
    pub(super) fn offer_report(
        &mut self,
        link: Link,
        key: PublicKey,
        report: Box<HeartbeatReport>,
    ) {
        match self.registry.principal(&key) {
            Some(&Principal::Server(server))
                if report.dropped_volumes.is_none() && self.report_line.is_in_the_way() =>
            {
                // A report that is wanted twice need not wait twice.
                if let Err(refusal) = self.check_run_is_alive(link, server, &report.member) {
                    return self.polls.respond(link, Err(refusal));
                }
                let now = self.liveness.now();
                if let Some(earlier) = self.report_line.join(server, link) {
                    self.polls.expedite(earlier, now);
                }
                self.liveness.note_waiting_report(server);
                (self.polls).hold(link, now + report_line::MAX_WAIT, Held::Report(key, report));
            }
            _ => self.take_report(link, key, report),
        }
    }

    fn take_report(&mut self, link: Link, key: PublicKey, report: Box<HeartbeatReport>) {
        let is_whole = report.dropped_volumes.is_none();
        let (volumes, rows) = (
            report.member.volumes.len(),
            self.registry.count_changed_volumes(),
        );
        self.take_request(link, key, Request::Heartbeat(report));
        if is_whole {
            let rows = self.registry.count_changed_volumes() - rows;
            self.report_line.charge(volumes, rows);
        }
    }

    pub(super) fn take_waiting_reports(&mut self) {
        while let Some(link) = self.report_line.next() {
            let Some(Held::Report(key, report)) = self.polls.release(link) else {
                unreachable!("a report leaves the line when it is no longer held");
            };
            self.take_report(link, key, report);
        }
    }

    pub(super) fn refuse_waiting_report(&mut self, link: Link) -> Response {
        self.report_line.leave(link);
        let message = "the manager is busy with other servers' first reports";
        Err(Refusal::new(RefusalKind::Unavailable, message))
    }

    /// Holds the report, unless it is refused.
    pub(super) fn handle_report(
        &mut self,
        link: Link,
        server: ServerId,
        (mut report, listing): (HeartbeatReport, Listing),
    ) -> Result<(), Refusal> {
        let now = self.liveness.now();
        heartbeats::check_address(&report.address)?;
        let promised = report.member.promised;
        (self.recovery).handle_promise(&mut self.registry, &mut self.records, server, promised);
        self.dispatch_events();
        self.check_run_is_alive(link, server, &report.member)?;
        let is_behind = changed_disks::is_behind(&self.registry, server, &report.member, &listing);
        let disk = (&report.member, is_behind);
        changed_disks::check(&self.registry, &mut self.liveness, server, disk)?;
        if report.member.position == 0 {
            (self.recovery.promises).check_term_is_known(&self.registry, &self.liveness, server)?;
        }
        if report.member.position == 0 && !self.liveness[server].has_reported() {
            self.registry.note_blank_arrival(server);
        }
        let responded_at = self.heartbeats.responded_at(server, link);
        let has_come_up = !self.liveness[server].is_up();
        let has_been_away = !self.liveness.is_probably_up(server);
        let was_admitted = self.liveness[server].is_admitted();
        self.handle_stored_facts(server, &report)?;

        let entry = &self.registry.servers[&server];
        let before = entry.last_seat(server);
        // A new server's first disk takes the place of none.
        let has_changed_disk = (is_behind || entry.standing.is_other_disk(&report.member))
            && (before.start.0 > 0
                || self.registry.is_named(server)
                || !self.registry.is_current());
        let admission = self.registry.admit(server, &report.member);
        let entry = &self.registry.servers[&server];
        let has_restarted = before.start.0 > 0 && entry.standing.has_restarted_since(before);
        if has_changed_disk {
            tracing::warn!(
                server = entry.name,
                "a server is back with an empty or different disk"
            );
        }
        let change = (&report.member, has_changed_disk);
        changed_disks::note_report(&mut self.registry, &mut self.liveness, server, change);
        let entry = &self.registry.servers[&server];
        if has_come_up {
            tracing::info!(
                server = entry.name,
                address = report.address,
                "a server is up"
            );
        }
        self.suspects.handle_accusations(
            &self.registry,
            &self.liveness,
            entry.key,
            &report.accusations,
        );
        if has_restarted || has_been_away {
            self.liveness.note_return(server);
            // The admission of a restarted server has done that.
            if !has_restarted {
                self.registry.note_absence(server);
            }
            for volume in self.registry.volumes_on(server) {
                self.liveness.require(self.registry.volume(volume));
            }
        }
        if report.scrub.finished {
            self.registry
                .note_scrubbed(server, report.scrub.number, report.scrub.damaged);
        }
        let was_awaited = self.recovery.awaits(&self.registry, server);
        let is_enrolled = (report.enrolment.as_ref())
            .is_some_and(|it| *it.claim() == self.registry.enrolment(server));
        let is_new_link = responded_at.is_none();
        self.recovery
            .handle_report(server, is_new_link, &report.shown);
        let lacks_deletions =
            (self.recovery.deletions).handle_report(&self.registry, server, is_new_link, &report);
        let answers = std::mem::take(&mut report.member.ballots);
        let proposals = std::mem::take(&mut report.member.group_proposals);
        let listed = listing.volumes.len();
        (self.liveness).handle_report(
            &self.registry,
            server,
            link,
            (report, listing),
            responded_at,
        );
        if ballots::handle_report(
            &mut self.registry,
            &self.liveness,
            server,
            &answers,
            &proposals,
        ) {
            self.planner.plan_soon(now);
        }

        if self.liveness[server].ahead_in.is_empty() {
            self.registry.note_agreement(server);
        }
        if was_awaited && !self.recovery.awaits(&self.registry, server) {
            let server = self.registry.server_name(server);
            tracing::info!(server, "a server has shown all its records");
            self.review_doubts();
        }
        if self.recovery.awaits(&self.registry, server) || self.liveness[server].is_newly_ahead() {
            self.heartbeats.note_new_commands(server);
        }
        let until = self.heartbeats.handle_report(
            &self.registry,
            &self.liveness,
            (server, link),
            listed,
            admission,
        );
        self.polls.hold(link, until, Held::Heartbeat(server));
        (self.liveness).note_records_received(server, self.heartbeats.has_sent_records(server));
        if !is_enrolled {
            self.heartbeats.queue_enrolment(server);
        }
        if lacks_deletions {
            for id in self.registry.deletions_for(server) {
                self.heartbeats.queue_record(server, RecordRef::Volume(id));
            }
        }

        if self
            .quotas
            .promises
            .release(&self.registry, &self.liveness, server)
        {
            self.records.unpark();
        }
        if self.liveness[server].is_admitted() && !was_admitted {
            self.upkeep.attend_to(self.registry.volumes_on(server));
            self.upkeep.review_soon();
        }
        if has_come_up
            || self
                .registry
                .groups_of(server)
                .any(|it| it.former.is_some())
        {
            self.planner.plan_soon(now);
        }
        if has_come_up
            && self.liveness.is_in_grace_period()
            && !self.liveness.expects_servers(&self.registry)
        {
            self.release_early_requests();
        }
        Ok(())
    }

    /// The last report of a dead process may arrive after its successor's first, and would look like a newer
    /// run on an older disk. So a run that the manager does not know must report a second time on the same
    /// link, with no such report on another link in between. A dead process cannot.
    fn check_run_is_alive(
        &mut self,
        link: Link,
        server: ServerId,
        report: &MemberReport,
    ) -> Result<(), Refusal> {
        let is_new = self.registry.servers[&server].standing.is_new_run(report);
        if is_new && !self.liveness.challenge(server, link) {
            let message = "a server that has started must send its first report twice";
            return Err(Refusal::new(RefusalKind::NotFound, message));
        }
        Ok(())
    }

    /// Stores a new address or capacity, and refuses a server whose address or run changes too often.
    fn handle_stored_facts(
        &mut self,
        server: ServerId,
        report: &HeartbeatReport,
    ) -> Result<(), Refusal> {
        let entry = &self.registry.servers[&server];
        let capacity = Capacity {
            slots: report.usage.slots.min(MAX_SLOTS),
            row_bytes: report.usage.row_bytes.min(MAX_ROW_BYTES),
        };
        // A store that shares its file system has another capacity in each report.
        let differs = |old: u64, new: u64| old.abs_diff(new) > old / 128;
        let has_new_capacity = entry.capacity.is_none_or(|old| {
            differs(old.slots, capacity.slots) || differs(old.row_bytes, capacity.row_bytes)
        });
        let has_new_address = entry.address.as_ref() != Some(&report.address);
        let has_moved = has_new_address && entry.address.is_some();

        let is_urgent = has_new_address || entry.standing.is_new_run(&report.member);
        if (is_urgent || has_new_capacity) && self.liveness.allow_change(server, has_moved) {
            self.registry.set_capacity(server, capacity);
            if has_new_address {
                self.registry.set_address(server, &report.address);
                self.planner.plan_soon(self.liveness.now());
            }
        } else if is_urgent {
            let message = "this server restarts or changes its address too often";
            return Err(Refusal::new(RefusalKind::Unavailable, message)
                .hint("run one process for each key"));
        }
        Ok(())
    }

    pub(super) fn respond_to_report(&mut self, server: ServerId, link: Link) -> Response {
        if self.liveness.get(server).and_then(|server| server.link()) != Some(link) {
            let message = "this server was removed, or has reported on another connection";
            return Err(Refusal::new(RefusalKind::Unavailable, message));
        }
        let mut commands =
            self.heartbeats
                .take_commands(&self.registry, server, self.liveness.now());
        self.recovery
            .ask(&self.registry, &self.liveness, &mut commands);
        commands.takes_changes = self.liveness[server].takes_changes(link);
        Ok(Reply::ManagerCommands(commands))
    }
}
