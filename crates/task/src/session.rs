//! One process's view of one volume.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use rustc_hash::FxHashSet;
use stonework_map::{
    Cipher, Credentials, Declined, Demands, Group, Keyring, Misbehaviour, Petition, ServerId,
    Signed, Verified, Volume, VolumeId, WrongKey,
};
use stonework_wire::{Priority, Shown};

use crate::{Confirmations, Context, Round, Signal};

struct State {
    context: Context,
    credentials: RefCell<Rc<Credentials>>,
    /// From the first credentials. A server's session has no keys, and needs none.
    keyring: Result<Keyring, WrongKey>,
    /// The revision with which the manager gave the grant and the demands. A server may have shown a later
    /// record since, which says nothing about those.
    answered_revision: Cell<u64>,
    newest: RefCell<Verified<Volume>>,
    /// The servers that have been sent the present records.
    shown_to: RefCell<FxHashSet<ServerId>>,
    is_revoked: Cell<bool>,
    has_progressed: Cell<bool>,
    changed: Signal,
    confirmations: Confirmations,
}

/// The newest credentials for a volume, and the way to its servers and its manager. Cheap to clone.
///
/// Servers learn of a record from whoever uses it first. So the first request to each server after a
/// change shows the records, and so does any that the server has answered with `Behind`.
#[derive(Clone)]
pub struct Session(Rc<State>);

impl Session {
    /// Begins with these credentials.
    pub fn new(context: &Context, credentials: Credentials) -> Self {
        context.0.endpoints.borrow_mut().learn_all(&credentials);
        Self(Rc::new(State {
            context: context.clone(),
            keyring: credentials.keyring(),
            answered_revision: credentials.volume.revision.into(),
            newest: credentials.volume.clone().into(),
            credentials: Rc::new(credentials).into(),
            shown_to: Default::default(),
            is_revoked: Cell::new(false),
            has_progressed: Cell::new(false),
            changed: Signal::default(),
            confirmations: Confirmations::default(),
        }))
    }

    /// The tasks' context.
    pub fn context(&self) -> &Context {
        &self.0.context
    }

    /// The newest credentials. No record in them ever goes back.
    pub fn credentials(&self) -> Rc<Credentials> {
        self.0.credentials.borrow().clone()
    }

    /// The volume's record in the newest credentials.
    pub fn volume(&self) -> Verified<Volume> {
        self.0.credentials.borrow().volume.clone()
    }

    /// The cipher of the entries and segments of this volume, or of one of its ancestors.
    ///
    /// # Panics
    ///
    /// If the first credentials lacked a key. Whoever opens a volume [checks](Credentials::keyring) that.
    pub fn cipher(&self, volume: VolumeId) -> &Cipher {
        let keyring = self.0.keyring.as_ref();
        (keyring.expect("a volume is opened only with its keys")).cipher(volume)
    }

    /// The [cipher](Self::cipher) of all that is written in this session.
    pub fn own_cipher(&self) -> &Cipher {
        self.cipher(self.0.credentials.borrow().volume.id)
    }

    /// The newest record that is known, which a server's refusal may have brought ahead of the
    /// credentials. It lets a holder find out that it is deposed while no manager runs.
    pub fn newest(&self) -> Verified<Volume> {
        self.0.newest.borrow().clone()
    }

    /// Whether so many of the log's members call this node's key revoked that it must be. A node that is
    /// cut off from the manager has no other way to know.
    pub fn is_revoked(&self) -> bool {
        self.0.is_revoked.get()
    }

    /// Notes a step of which a close or a commit has only so many. A step that a retry repeats is none.
    pub fn note_progress(&self) {
        self.0.has_progressed.set(true);
    }

    /// Whether there has been [such a step](Self::note_progress) since the last call.
    pub fn take_progress(&self) -> bool {
        self.0.has_progressed.take()
    }

    /// Is notified whenever the credentials or the newest record may have changed.
    pub fn changed(&self) -> &Signal {
        &self.0.changed
    }

    /// What the answers to this session's requests have said of its log.
    pub fn confirmations(&self) -> &Confirmations {
        &self.0.confirmations
    }

    /// Takes whatever is newer in credentials from the manager, which may have been overtaken on their way.
    pub fn update(&self, mut answer: Credentials) {
        let own = self.credentials();
        if answer.volume.revision < self.0.answered_revision.get() {
            return self.update_records(&answer);
        }
        self.0.answered_revision.set(answer.volume.revision);
        // A holder that forgot a barrier would be deposed for it.
        answer.demands.barriers = answer.demands.barriers.or_later(own.demands.barriers);

        let (volume, groups) = newest_records(&own, &answer);
        let is_latest = groups == answer.groups;
        // An answer about a log that was not shared has no grant for the shared one that has followed.
        let kept_grant = (own.grant.clone()).filter(|_| volume.revision > answer.volume.revision);
        let merged = Credentials {
            volume,
            groups,
            grant: answer.grant.or(kept_grant),
            keys: own.keys.clone(),
            ..answer
        };

        let endpoints = &self.context().0.endpoints;
        match is_latest {
            true => endpoints.borrow_mut().learn_all(&merged),
            false => endpoints.borrow_mut().learn_changes(&own, &merged),
        }
        self.replace_credentials(merged);
    }

    /// Takes only the records that are newer in these credentials, such as those that a server has shown.
    pub fn update_records(&self, other: &Credentials) {
        let own = self.credentials();
        let mut merged = (*own).clone();
        (merged.volume, merged.groups) = newest_records(&own, other);
        (self.context().0.endpoints.borrow_mut()).learn_changes(&own, &merged);
        self.replace_credentials(merged);
    }

    fn replace_credentials(&self, merged: Credentials) {
        let own = self.credentials();
        if merged.volume.revision != own.volume.revision || merged.groups != own.groups {
            self.0.shown_to.borrow_mut().clear();
        }
        if merged.volume.revision > self.newest().revision {
            self.0.newest.replace(merged.volume.clone());
        }
        self.0.credentials.replace(Rc::new(merged));
        self.0.changed.notify();
    }

    /// Sends a petition once, and takes the credentials that come back. They were the newest at some
    /// time after this call.
    pub async fn petition(&self, petition: Petition) -> Result<(), Declined> {
        self.consult(petition).await.map(drop)
    }

    /// Like [`Self::petition`], and gives the demands of that very answer.
    pub async fn consult(&self, petition: Petition) -> Result<Demands, Declined> {
        let credentials = self.context().petition(self.volume().id, petition).await?;
        let demands = credentials.demands.clone();
        self.update(credentials);
        Ok(demands)
    }

    /// A round that has sent nothing yet.
    pub fn round(&self, priority: Priority) -> Round {
        Round::new(self.clone(), priority)
    }

    /// What goes with the next request to this server.
    pub(crate) fn envelope(&self, server: ServerId) -> (VolumeId, u64, Option<Box<Shown>>) {
        let credentials = self.0.credentials.borrow();
        let shown = self.0.shown_to.borrow_mut().insert(server).then(|| {
            let groups = (credentials.groups.iter())
                .filter(|group| {
                    group
                        .sources()
                        .any(|(_, seat)| seat.endpoint.server == server)
                })
                .map(|group| group.signed().clone());
            Box::new(Shown {
                volume: credentials.volume.signed().clone(),
                groups: groups.collect(),
                grant: (credentials.grant.as_ref()).map(|grant| grant.signed().clone()),
            })
        });
        (credentials.volume.id, credentials.volume.revision, shown)
    }

    pub(crate) fn show_again(&self, server: ServerId) {
        self.0.shown_to.borrow_mut().remove(&server);
    }

    /// These servers have called the key revoked, all in one round. Servers that lie in turn would add up
    /// over a longer time.
    pub(crate) fn hear_of_revocation(&self, servers: &[ServerId]) {
        let volume = self.newest();
        let members = servers.iter().filter_map(|&it| volume.log.seat_of(it));
        if members.count() >= volume.code.log().witnesses() {
            self.0.is_revoked.set(true);
            self.0.changed.notify();
        }
    }

    pub(crate) fn hear_of(&self, server: ServerId, record: &Signed<Volume>) {
        let (claim, newest) = (record.claim(), self.newest());
        if claim.id != newest.id || claim.revision <= newest.revision {
            return;
        }
        match record.clone().verify(&self.context().manager_key()) {
            Ok(record) => {
                self.0.newest.replace(record);
                self.0.changed.notify();
            }
            Err(_) => self.context().accuse(server, Misbehaviour::Forgery),
        }
    }
}

/// The newer record of the volume, and the newer record of each group that it names.
fn newest_records(
    own: &Credentials,
    other: &Credentials,
) -> (Verified<Volume>, Vec<Verified<Group>>) {
    assert_eq!(own.volume.id, other.volume.id);
    let (newer, older) = match other.volume.revision < own.volume.revision {
        true => (own, other),
        false => (other, own),
    };
    let groups = newer.groups.iter().map(|group| {
        let rival = older.group(group.id);
        (rival.filter(|it| it.revision > group.revision)).unwrap_or(group)
    });
    (newer.volume.clone(), groups.cloned().collect())
}
