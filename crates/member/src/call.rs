//! Who is asking, and how to say no.
//!
//! A correct caller's request may be out of date, because it was begun under an older record. So a
//! caller is accused only of what no correct one can have sent at any time.

use bytes::Bytes;
use stonework_map::{Accusation, Generation, Misbehaviour, PublicKey, Suspect, Verified, Volume};
use stonework_mutant::mutant;
use stonework_task::Context;
use stonework_wire::{Refusal, Reply};

/// A reply with its payload, or a refusal.
pub type Outcome = Result<(Reply, Bytes), Refusal>;

/// One request's circumstances.
pub struct Call {
    pub context: Context,
    pub caller: PublicKey,
    /// The member's record when the request arrived.
    pub volume: Verified<Volume>,
    /// That of the caller's record, which is no newer.
    pub revision: u64,
}

impl Call {
    /// Lets only the volume's user pass. `is_current` says that the request names something which no
    /// earlier user has had, so that it cannot be a deposed one's.
    pub fn require_user(&self, is_current: bool) -> Result<(), Refusal> {
        if self.volume.is_used_by(&self.caller) || mutant!(anybody_is_the_user) {
            Ok(())
        } else if is_current {
            Err(self.convict(Misbehaviour::Unauthorized))
        } else {
            Err(self.superseded_or(Refusal::Unauthorized))
        }
    }

    pub fn is_managers(&self) -> bool {
        self.caller == self.context.manager_key()
    }

    pub fn require_manager(&self) -> Result<(), Refusal> {
        if !self.is_managers() && !mutant!(anybody_is_the_manager) {
            return Err(self.convict(Misbehaviour::Unauthorized));
        }
        Ok(())
    }

    /// Lets only the steward pass, while it closes a holder's log in this generation. A host could use the
    /// same requests to destroy acknowledged writes, and a later closer may have decided otherwise.
    pub fn require_closing_steward(&self, generation: Generation) -> Result<(), Refusal> {
        if !mutant!(hosts_free_litter) {
            self.require_manager()?;
        }
        let log = &self.volume.log;
        let is_current = generation == self.volume.generation || mutant!(late_litter);
        self.require(is_current && log.is_fenced && log.sharing.is_none())
    }

    /// Lets a request pass only if it fits the member's record.
    pub fn require(&self, fits_the_record: bool) -> Result<(), Refusal> {
        if !fits_the_record {
            return Err(self.superseded_or(Refusal::Conflict));
        }
        Ok(())
    }

    /// Lets a request pass only if it makes sense.
    pub fn require_well_formed(&self, is_well_formed: bool) -> Result<(), Refusal> {
        if !is_well_formed {
            return Err(self.convict(Misbehaviour::Malformed));
        }
        Ok(())
    }

    /// Shows the member's record to a caller that has an older one, and otherwise refuses like this.
    pub fn superseded_or(&self, refusal: Refusal) -> Refusal {
        if self.revision < self.volume.revision {
            Refusal::Superseded(Box::new(self.volume.signed().clone()))
        } else {
            refusal
        }
    }

    /// Refuses a caller of whose right the member knows nothing. It may have a grant or a record that has
    /// not arrived, so it is first asked to show those.
    pub fn turn_away(&self, has_shown: bool) -> Refusal {
        match has_shown {
            true => self.superseded_or(Refusal::Unauthorized),
            false => Refusal::Behind,
        }
    }

    /// Accuses the caller, and returns the refusal.
    pub fn convict(&self, misbehaviour: Misbehaviour) -> Refusal {
        convict(&self.context, self.caller, misbehaviour)
    }
}

/// Accuses a caller, and returns the refusal.
pub fn convict(context: &Context, caller: PublicKey, misbehaviour: Misbehaviour) -> Refusal {
    context.report(Accusation {
        suspect: Suspect::Caller(caller),
        misbehaviour,
    });
    match misbehaviour {
        Misbehaviour::Unauthorized => Refusal::Unauthorized,
        _ => Refusal::Invalid,
    }
}
