//! All that a client needs to use a volume without the manager.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BadRecord, Barriers, Claim, Endpoint, Grant, Group, GroupId, Key, Keyring, LogId, Mode, PinId,
    PublicKey, Repair, Signed, Verified, Volume, WrongKey,
};

/// What the manager wants of a holder. It has the log closed if the holder does not comply. A group
/// whose epoch is above its [`Share::epoch`](crate::Share::epoch) calls for a commit too.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Demands {
    /// A commit that leaves this log.
    pub retire: Option<LogId>,
    /// Commits that clean, since others need the space that the garbage takes.
    pub clean: bool,
    /// A commit that names these pins.
    pub pins: Vec<PinId>,
    /// The mode that follows from the volume's attachments.
    pub mode: Mode,
    /// Every process that has claimed the client's attachment before this must stop.
    pub claim: Claim,
    /// A commit that names the barrier which is [demanded](Barriers::demanded).
    pub barriers: Barriers,
    /// A commit soon after the last write, since readers or a standby need a manager until there is one.
    pub has_readers: bool,
    /// What the next commit is to name, and whether that commit is due.
    pub repair: Repair,
    /// What the holder should do about its loan.
    pub loan: LoanDemand,
    /// A commit that only its timer calls for should wait this much longer, since the manager has so many volumes.
    pub commit_delay_seconds: u16,
}

/// What the manager wants of the part of a holder's quota that it has only borrowed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LoanDemand {
    /// Nothing.
    #[default]
    None,
    /// Commits that [return](crate::Loan::returned) parts, until the sum of the quotas is down to this. With 0
    /// somebody waits for them, and the holder keeps only its reserves.
    Recall(u64),
    /// A petition for room, since the holder can have its room ahead again.
    Offer,
}

/// [`Credentials`] as they come from the manager.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "see `Credentials`")]
pub struct SignedCredentials {
    pub volume: Signed<Volume>,
    pub groups: Vec<Signed<Group>>,
    pub endpoints: Vec<Endpoint>,
    pub demands: Demands,
    pub grant: Option<Signed<Grant>>,
    pub keys: Vec<Key>,
}

/// A volume's record, with those of its groups.
#[derive(Clone, Debug)]
pub struct Credentials {
    /// The volume.
    pub volume: Verified<Volume>,
    /// Each of its [groups](Volume::groups).
    pub groups: Vec<Verified<Group>>,
    /// How to reach the members of its log, and the servers whose endpoints in the groups' records are outdated.
    pub endpoints: Vec<Endpoint>,
    /// What the manager wants of its holder.
    pub demands: Demands,
    /// The client's grant, which it has whenever the log is shared.
    pub grant: Option<Verified<Grant>>,
    /// The [keys](Volume::needed_keys), in the credentials with which a volume is opened, and in no others.
    pub keys: Vec<Key>,
}

impl Credentials {
    /// The record of one group.
    pub fn group(&self, id: GroupId) -> Option<&Verified<Group>> {
        self.groups.iter().find(|group| group.id == id)
    }

    /// The ciphers, if the credentials have the right keys.
    pub fn keyring(&self) -> Result<Keyring, WrongKey> {
        Keyring::new(&self.volume, &self.keys)
    }

    /// Whether a pin is demanded that the record does not have.
    pub fn lacks_pins(&self) -> bool {
        (self.demands.pins.iter()).any(|&id| self.volume.pins.iter().all(|pin| pin.id != id))
    }

    /// The credentials with their signatures, as the manager sends them.
    pub fn signed(&self) -> SignedCredentials {
        SignedCredentials {
            volume: self.volume.signed().clone(),
            groups: self
                .groups
                .iter()
                .map(|group| group.signed().clone())
                .collect(),
            endpoints: self.endpoints.clone(),
            demands: self.demands.clone(),
            grant: self.grant.as_ref().map(|grant| grant.signed().clone()),
            keys: self.keys.clone(),
        }
    }
}

impl SignedCredentials {
    /// Checks every signature.
    pub fn verify(self, manager: &PublicKey) -> Result<Credentials, BadRecord> {
        let groups = self.groups.into_iter().map(|group| group.verify(manager));
        Ok(Credentials {
            volume: self.volume.verify(manager)?,
            groups: groups.collect::<Result<_, _>>()?,
            endpoints: self.endpoints,
            demands: self.demands,
            grant: self.grant.map(|grant| grant.verify(manager)).transpose()?,
            keys: self.keys,
        })
    }
}
