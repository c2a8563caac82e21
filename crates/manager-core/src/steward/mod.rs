//! The manager's hands on the data path: it has proposals stored, asks logs what they know, and closes
//! the logs that no holder will.
//!
//! [`Steward`] is tasks on a [`Driver`], with no I/O, so that a simulator can run it. It decides nothing:
//! it carries out [`StewardCommand`]s, and a close sends the manager petitions as any holder does.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use stonework_ledger::{self as ledger, Relearned};
use stonework_map::{
    Accusation, Credentials, Endpoint, Generation, Incarnation, LostMembers, Petition, Proposal,
    Signed, Term, Verified, Volume, VolumeId,
};
use stonework_task::{Driver, PetitionId, Session, Task, first};
use stonework_volume::{Resources, Tuning};

/// What all the closes together may take.
const MEMORY_BYTES: usize = 256 << 20;

/// An introduction is given up after this long, since its groups may have other members by then.
pub(crate) const MAX_INTRODUCTION_TIME: Duration = Duration::from_secs(10);

/// What the manager wants of its steward. It must not be passed on before the manager's changes of the
/// same turn are durable.
#[derive(Clone, Debug)]
pub enum StewardCommand {
    /// Have the log of these credentials store the proposal, in place of any earlier request to the
    /// volume's log. The number is that of the members that the end of a close needs.
    Propose(Credentials, Box<Signed<Proposal>>, usize),
    /// Ask the log of these credentials what it knows, in place of any earlier request.
    /// The rest are the arguments of [`ledger::relearn`].
    Relearn(Credentials, Term, Incarnation, LostMembers, bool),
    /// Have the groups of a new volume store these records.
    Introduce(Credentials),
    /// Open the volume, close its log and release it.
    Settle(Credentials),
    /// Give that up.
    StopSettling(VolumeId),
    /// The answer to a petition.
    Verdict(PetitionId, Credentials),
    /// Look for a server here from now on, whatever any credentials say.
    Locate(Endpoint),
}

/// What the steward tells the manager.
#[derive(Debug)]
#[allow(missing_docs, reason = "the variants' comments name the fields")]
pub enum StewardReport {
    /// The proposal of this revision and this term may be signed.
    Stored {
        volume: VolumeId,
        revision: u64,
        term: Term,
    },
    /// What the log of the record of this revision has said, and promised to this term.
    Relearned {
        volume: VolumeId,
        revision: u64,
        term: Term,
        found: Relearned,
    },
    /// Enough members of each of the volume's groups have stored its records.
    Introduced(VolumeId),
    /// A member has refused a proposal with this record, which is newer than the manager's.
    Outdated(Verified<Volume>),
    /// A closer asks for something.
    Petition(PetitionId, VolumeId, Petition),
    /// The work that began after this generation has got on.
    Progress { volume: VolumeId, after: Generation },
    /// The work that began after this generation has ended, with a close or without.
    Settled { volume: VolumeId, after: Generation },
    /// A server has misbehaved.
    Accusation(Accusation),
}

/// Carries out one manager's commands, with that manager's key on its links.
#[derive(Default)]
pub struct Steward {
    tuning: Tuning,
    /// Most managers never close a log.
    resources: OnceCell<Resources>,
    rounds: BTreeMap<VolumeId, Task<()>>,
    closes: BTreeMap<VolumeId, Task<()>>,
    reports: Rc<RefCell<VecDeque<StewardReport>>>,
}

impl Steward {
    /// A steward whose closes work by these sizes and times, and share these resources.
    pub fn new(tuning: Tuning, resources: Resources) -> Self {
        Self {
            tuning,
            resources: resources.into(),
            ..Self::default()
        }
    }

    /// Begins the work. It goes on when the driver runs.
    pub fn handle_command(&mut self, driver: &Driver, command: StewardCommand) {
        let context = driver.context();
        match command {
            StewardCommand::Propose(credentials, proposal, closing_quorum) => {
                let id = credentials.volume.id;
                let work = propose(
                    Session::new(context, credentials),
                    *proposal,
                    closing_quorum,
                );
                self.rounds.insert(id, self.spawn(driver, work));
            }
            StewardCommand::Relearn(credentials, term, to, lost, legacy) => {
                let id = credentials.volume.id;
                let work = relearn(Session::new(context, credentials), term, to, lost, legacy);
                self.rounds.insert(id, self.spawn(driver, work));
            }
            StewardCommand::Introduce(credentials) => {
                let (session, reports) = (Session::new(context, credentials), self.reports.clone());
                let work = async move {
                    let introduction = ledger::introduce(&session);
                    let done = session
                        .context()
                        .timeout(MAX_INTRODUCTION_TIME, introduction)
                        .await;
                    let report = done.map(|()| StewardReport::Introduced(session.volume().id));
                    reports.borrow_mut().extend(report);
                };
                context.spawn(work).detach();
            }
            StewardCommand::Settle(credentials) => {
                let (volume, after) = (credentials.volume.id, credentials.volume.generation);
                let resources = self
                    .resources
                    .get_or_init(|| Resources::new(context, MEMORY_BYTES));
                let reports = self.reports.clone();
                let on_progress = move || {
                    reports
                        .borrow_mut()
                        .push_back(StewardReport::Progress { volume, after })
                };
                let close = stonework_volume::settle(
                    resources.clone(),
                    self.tuning,
                    credentials,
                    on_progress,
                );
                let work = async move {
                    close.await;
                    StewardReport::Settled { volume, after }
                };
                self.closes.insert(volume, self.spawn(driver, work));
            }
            StewardCommand::StopSettling(volume) => drop(self.closes.remove(&volume)),
            StewardCommand::Verdict(id, credentials) => driver.handle_verdict(id, Ok(credentials)),
            StewardCommand::Locate(endpoint) => driver.set_endpoint(endpoint),
        }
    }

    /// The next report, after the driver has run.
    pub fn poll_report(&mut self, driver: &Driver) -> Option<StewardReport> {
        let report = self.reports.borrow_mut().pop_front();
        if report.is_some() && self.reports.borrow().is_empty() {
            self.rounds.retain(|_, task| !task.is_finished());
            self.closes.retain(|_, task| !task.is_finished());
        }
        let petition = || {
            driver
                .poll_petition()
                .map(|(id, volume, petition)| StewardReport::Petition(id, volume, petition))
        };
        report
            .or_else(petition)
            .or_else(|| driver.poll_accusation().map(StewardReport::Accusation))
    }

    fn spawn(
        &self,
        driver: &Driver,
        work: impl Future<Output = StewardReport> + 'static,
    ) -> Task<()> {
        let reports = self.reports.clone();
        driver.context().spawn(async move {
            let report = work.await;
            reports.borrow_mut().push_back(report);
        })
    }
}

async fn relearn(
    session: Session,
    term: Term,
    to: Incarnation,
    lost: LostMembers,
    legacy: bool,
) -> StewardReport {
    let found = ledger::relearn(&session, term, to, lost, legacy).await;
    let (volume, revision) = (session.volume().id, session.volume().revision);
    StewardReport::Relearned {
        volume,
        revision,
        term,
        found,
    }
}

async fn propose(
    session: Session,
    proposal: Signed<Proposal>,
    closing_quorum: usize,
) -> StewardReport {
    let Proposal { term, volume: next } = proposal.claim();
    let stored = StewardReport::Stored {
        volume: next.id,
        revision: next.revision,
        term: *term,
    };
    let outdated = async {
        let known = session.volume().revision;
        session
            .changed()
            .until(|| session.newest().revision > known)
            .await;
        StewardReport::Outdated(session.newest())
    };
    let store = async {
        ledger::propose(&session, proposal.clone(), closing_quorum).await;
        stored
    };
    // A newer record counts even if it comes in the same turn as the last acknowledgement.
    let report = first(outdated, store).await;
    match session.newest() {
        newest if newest.revision > session.volume().revision => StewardReport::Outdated(newest),
        _ => report,
    }
}
