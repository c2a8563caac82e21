//! Who may ask for what, and which requests must wait before they are looked at.

use std::time::{Duration, Instant};

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request};
use stonework_control::{Attachments, HeartbeatReport, Refusal, RefusalKind, Role, SignedRecord};
use stonework_map::{Ballot, Petition, PublicKey};

use super::{Awaited, Held, Manager};
use crate::audit::{act_as, audit};
use crate::long_polls::Link;
use crate::probation::Probation;
use crate::records::{Sender, Ticket};
use crate::recovery::{self};
use crate::registry::Principal;
use crate::requests::clones;
use crate::rights::{self};

/// Any sharer may have the log closed. One that did so at once each time would keep the others from ever
/// writing, so they get this long to hear of a new log and use it.
const MIN_SHARED_LOG_LIFE: Duration = Duration::from_millis(50);

/// How long a doubted admin's request waits for the servers, which are usually on their way.
const DOUBT_WAIT: Duration = Duration::from_secs(3);

/// How often the manager looks whether a new volume's records have reached their servers.
const WITNESS_WAIT: Duration = Duration::from_millis(5);

impl Manager {
    /// Decides by the caller's role what a request may do. `Ok(None)` means that the request is
    /// held.
    pub(super) fn route(
        &mut self,
        link: Link,
        key: PublicKey,
        request: Request,
    ) -> Result<Option<Reply>, Refusal> {
        if let Request::Heartbeat(report) = &request {
            if report.dropped_volumes.is_some() && !self.takes_changes(link, &key) {
                let message = "the manager lacks the report that these changes follow";
                // An unknown key gets only one request on a link, so it must be told to dial again.
                let kind = match self.registry.is_registered(&key) {
                    true => RefusalKind::NotFound,
                    false => RefusalKind::Forgotten,
                };
                return Err(Refusal::new(kind, message));
            }
            self.take_shown(key, report);
        } else if self.check_undoubted(key, &request).is_err() {
            // After a takeover, the servers may take longer to find this manager.
            let until = (self.liveness.now() + DOUBT_WAIT).max(self.liveness.grace_period_end());
            self.polls.hold(link, until, Held::Doubted(key, request));
            return Ok(None);
        } else if !self.registry.is_current() {
            self.screen_in_recovery(key, &request)?;
        }

        // A token's request is held as it was sent, so that its rights are judged again.
        let mut borne = None;
        let _acting;
        let (principal, request) = match request {
            Request::Bearer(ref bearer) if key == self.registry.meta.manager => {
                let time = (self.liveness.now(), self.wall_clock);
                let (token, permitted) =
                    self.rights.permit(&mut self.registry, link, bearer, time)?;
                if self.needs_all_reports(&permitted) || self.needs_limit(&permitted) {
                    self.hold_for_servers(link, key, request);
                    return Ok(None);
                }
                _acting = act_as(format!("api-token:{token}"));
                borne = Some(request);
                (Some(Principal::Admin), permitted)
            }
            request => (self.registry.principal(&key).cloned(), request),
        };

        match (principal, request) {
            (Some(Principal::Server(server)), Request::Heartbeat(mut report)) => {
                let listing =
                    (self.listings).handle_page(&self.registry, (server, link), &mut report)?;
                let Some(listing) = listing else {
                    return Ok(Some(Reply::Done));
                };
                self.handle_report(link, server, (*report, listing))?;
                if self.probation.review(&self.registry, &self.liveness)
                    && !self.registry.doubts_admins()
                {
                    self.release_doubted_requests();
                }
                Ok(None)
            }
            (Some(Principal::Node(node)), Request::Node(request)) => {
                if let Some(until) = self.spares_log_until(&request) {
                    self.polls
                        .hold(link, until, Held::Early(key, Request::Node(request)));
                    return Ok(None);
                }
                self.handle_node_request(link, key, node, request)
            }
            (Some(Principal::Admin), request)
                if self.needs_all_reports(&request) || self.needs_limit(&request) =>
            {
                self.hold_for_servers(link, key, request);
                Ok(None)
            }
            (Some(Principal::Admin), Request::Admin(request)) => self.apply(key, request).map(Some),
            (Some(Principal::Admin), Request::Once(stamp, request)) => {
                let response = self.apply_once(key, stamp, request.clone());
                let (registry, liveness) = (&self.registry, &self.liveness);
                if clones::awaits_witnesses(registry, liveness, &request, &response)?
                    || self.records.introductions.delay_answer(
                        registry,
                        &mut self.commands,
                        (&request, &response),
                        liveness.now(),
                    )?
                {
                    let again = Held::Early(key, borne.unwrap_or(Request::Once(stamp, request)));
                    self.polls
                        .hold(link, self.liveness.now() + WITNESS_WAIT, again);
                    return Ok(None);
                }
                if borne.is_some()
                    && let Err(refusal) = &response
                {
                    rights::note_refusal(&mut self.registry, stamp.key, &request, refusal);
                }
                match response? {
                    // The admin's next step may count on the record, such as an opening at the new size.
                    Reply::Volume(view) if self.registry.volumes[&view.id].is_ahead_of_record() => {
                        let snapshot = self
                            .registry
                            .find_subject(&view.name)
                            .ok()
                            .and_then(|it| it.1);
                        self.hold_for_record(
                            view.id,
                            Ticket::to_wait(Sender::Link(link), key),
                            link,
                            Awaited::Change(snapshot),
                        );
                        Ok(None)
                    }
                    reply => Ok(Some(reply)),
                }
            }
            (_, Request::Vouch(admin)) if key == self.registry.meta.manager => {
                self.registry.vouch_for(&admin);
                self.probation.vouch_for(&admin);
                audit!(WARN, %admin, "the manager's key has vouched for an admin");
                Ok(Some(Reply::Done))
            }
            // An admin may have removed itself. Only the sender of a change knows its key.
            (None, Request::Admin(AdminRequest::CheckChange(change))) => {
                (self.revoked().check_change(change)).map(|()| Some(Reply::Done))
            }
            (_, Request::Join { name, secret }) => self.join(key, &name, &secret).map(Some),
            (_, request) => self
                .registry
                .check_registered(&key)
                .and(Err(wrong_role(&key, &request))),
        }
    }

    /// An old state may not know the server, or know it by a former key. So any key may show revocations
    /// and its enrolment. Other records count only from a server, since hosts have them too.
    fn take_shown(&mut self, key: PublicKey, report: &HeartbeatReport) {
        let (registry, records) = (&mut self.registry, &mut self.records);
        let is_revocation = |it: &&SignedRecord| matches!(it, SignedRecord::Revocation(_));
        let revocations = report.shown.iter().filter(is_revocation);
        let _ = self.recovery.handle_shown(registry, records, revocations);
        recovery::enrol(registry, key, report);
        if let Some(Principal::Server(_)) = registry.principal(&key) {
            let others = report.shown.iter().filter(|it| !is_revocation(it));
            let _ = self.recovery.handle_shown(registry, records, others);
            let answers = report.member.ballots.iter().take(Ballot::PAGE);
            let groups = Vec::from_iter(answers.map(|it| SignedRecord::Group(it.record.clone())));
            let _ = self.recovery.handle_shown(registry, records, groups.iter());
        }
        self.dispatch_events();
    }

    /// Refuses the request of an admin who may be revoked, and the use of such an admin's token.
    pub(super) fn check_undoubted(&self, key: PublicKey, request: &Request) -> Result<(), Refusal> {
        let admin = match request {
            Request::Admin(request) if Probation::allows(request) => {
                return self.registry.check_undoubted(&key);
            }
            Request::Admin(_) | Request::Once(..) => Some(key),
            Request::Bearer(bearer) => return self.probation.check_token(&bearer.secret.hash()),
            Request::Join { name, secret } => {
                self.probation.check_token(&secret.hash())?;
                let token = self.registry.tokens.get(name);
                token
                    .filter(|it| it.hash == secret.hash())
                    .map(|it| it.issuer)
            }
            _ => None,
        };
        admin.map_or(Ok(()), |it| {
            (self.registry.check_undoubted(&it)).and(self.probation.check(&it))
        })
    }

    pub(super) fn review_doubts(&mut self) {
        if self.registry.doubts_admins() {
            self.recovery
                .review_doubts(&mut self.registry, &self.liveness);
            if !self.registry.doubts_admins() {
                self.release_doubted_requests();
            }
        }
    }

    fn release_doubted_requests(&mut self) {
        let is_doubted = |held: &Held| matches!(held, Held::Doubted(..));
        self.polls.expedite_all(self.liveness.now(), is_doubted);
    }

    /// Refuses what a manager could get wrong while its state is out of date.
    fn screen_in_recovery(&mut self, key: PublicKey, request: &Request) -> Result<(), Refusal> {
        let registry = &mut self.registry;
        match request {
            Request::Node(request) if registry.check_key_is_unused(&key).is_ok() => {
                if let NodeRequest::Claim(claims) = request {
                    claims
                        .iter()
                        .for_each(|it| _ = self.claims.submit(registry, key, it));
                }
                let message = "the manager is recovering, and does not know this node yet";
                Err(Refusal::new(RefusalKind::Forgotten, message))
            }
            Request::Admin(request) | Request::Once(_, request) => {
                if registry.is_admin(&key) && !registry.is_listed_as_admin(&key) {
                    let message =
                        "the manager is recovering, and obeys only the `admins` in its file";
                    return Err(Refusal::new(RefusalKind::Unauthorized, message)
                        .hint("use one of those, and join this admin again afterwards"));
                }
                let is_allowed = !request.is_change()
                    || matches!(
                        request,
                        AdminRequest::Resume { .. } | AdminRequest::AcceptDisks { .. }
                    );
                if is_allowed {
                    Ok(())
                } else {
                    registry.check_current()
                }
            }
            Request::Node(NodeRequest::Find { .. } | NodeRequest::TakeOver { .. })
            | Request::Join { .. } => registry.check_current(),
            _ => Ok(()),
        }
    }

    /// Just after a start, placement would pass over servers that have yet to report, and the
    /// status and a rollback would call them down. The end of a recovery would fence the hosts that have yet to call.
    fn needs_all_reports(&self, request: &Request) -> bool {
        use AdminRequest::{
            CloneVolume, CreateVolume, PlaceVolume, Resume, RollBack, SelectHealth, Status,
        };
        let (Request::Admin(request) | Request::Once(_, request)) = request else {
            return false;
        };
        match request {
            CloneVolume { .. }
            | CreateVolume(_)
            | PlaceVolume(..)
            | Status { .. }
            | SelectHealth(_) => self.liveness.expects_servers(&self.registry),
            RollBack { volume, .. } => {
                let (registry, liveness) = (&self.registry, &self.liveness);
                liveness.expects_servers(registry)
                    && (registry.find_volume(volume))
                        .is_ok_and(|id| clones::would_strand_readers(registry, liveness, id))
            }
            Resume { .. } => !self.registry.is_current() && self.liveness.is_in_grace_period(),
            _ => false,
        }
    }

    /// Just after a start, a takeover would be refused for a gateway that is about to name its limit.
    fn needs_limit(&self, request: &Request) -> bool {
        matches!(request, Request::Once(_, AdminRequest::Attach { node, .. }) if self.may_be_full(node))
    }

    /// Whether the manager has just started, and must hear from this gateway to know that it has room.
    pub(super) fn may_be_full(&self, node: &str) -> bool {
        let attached = self.registry.attachments_of(node);
        self.liveness.is_in_grace_period()
            && attached.is_ok_and(|it| it.len() >= Attachments::MIN_SERVED)
            && self.registry.nodes[node].role == Role::Gateway
            && !self.watchers.has_watched(node)
    }

    /// The time for which this request must wait, if it would close a shared log too soon.
    fn spares_log_until(&self, request: &NodeRequest) -> Option<Instant> {
        let &NodeRequest::Petition {
            volume,
            petition: Petition::Retire(log),
            ..
        } = request
        else {
            return None;
        };
        let until = self.records.shared_at(volume)? + MIN_SHARED_LOG_LIFE;
        (self.registry.volume(volume).log.id == log && until > self.liveness.now()).then_some(until)
    }

    fn hold_for_servers(&mut self, link: Link, key: PublicKey, request: Request) {
        self.polls.hold(
            link,
            self.liveness.grace_period_end(),
            Held::Early(key, request),
        );
    }

    /// Has each request that is held for the servers looked at again.
    pub(super) fn release_early_requests(&mut self) {
        self.polls
            .expedite_all(self.liveness.now(), |held| matches!(held, Held::Early(..)));
    }
}

fn wrong_role(key: &PublicKey, request: &Request) -> Refusal {
    let role = match request {
        Request::Heartbeat(_) => "a server",
        Request::Node(_) => "a gateway or a client",
        Request::Admin(_) | Request::Once(..) => "an admin",
        Request::Rows { .. } | Request::Vouch(_) | Request::Bearer(_) => "the manager itself",
        Request::Join { .. } => "the bearer of a token",
    };
    Refusal::new(
        RefusalKind::Unauthorized,
        format!("only {role} may ask that, and the key {key} has another role"),
    )
    .hint("check which configuration file is in use")
}
