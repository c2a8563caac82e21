//! Signatures on records.
//!
//! Records reach a node through peers that may lie. So a record arrives as a [`Signed`], which is
//! only a claim, and its fields can be used freely only once a check has turned it into a
//! [`Verified`].

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{NodeKey, PublicKey};

/// Each record says its format, so that one from another release is not taken for a forgery.
const FORMAT: u8 = 1;

/// Something that the manager signs.
pub trait Record: BorshSerialize + BorshDeserialize + Clone {
    /// Names the kind and its format's version, so that no signature serves for another.
    const DOMAIN: &'static str;

    /// Whether the fields make sense together. Code that holds a [`Verified`] record relies on it.
    fn is_well_formed(&self) -> bool;
}

/// A record as it travels: anyone may have made it up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    format: u8,
    record: T,
    signature: [u8; 64],
}

/// A well-formed record that the manager signed. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(Arc<Signed<T>>);

/// Why a record is not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRecord {
    /// Another release made it.
    #[error("the record is in format {0}, and this program knows only format {FORMAT}")]
    Format(u8),
    /// The manager did not sign it.
    #[error("the record does not bear the manager's signature")]
    Signature,
    /// Its fields contradict each other.
    #[error("the record is malformed")]
    Malformed,
}

fn message<T: Record>(record: &T) -> Vec<u8> {
    borsh::to_vec(&(T::DOMAIN, record)).expect("writing to memory cannot fail")
}

impl<T: Record> Signed<T> {
    /// Signs `record`.
    pub fn new(record: T, manager: &NodeKey) -> Self {
        Self {
            format: FORMAT,
            signature: manager.sign(&message(&record)),
            record,
        }
    }

    /// What the record claims: good only for deciding whether it is worth verifying.
    pub fn claim(&self) -> &T {
        &self.record
    }

    /// Checks the signature and the form.
    pub fn verify(self, manager: &PublicKey) -> Result<Verified<T>, BadRecord> {
        if self.format == FORMAT && !manager.signed(&message(&self.record), &self.signature) {
            return Err(BadRecord::Signature);
        }
        self.verified_before()
    }

    /// Checks only the form, for a record that this node verified and then kept under a checksum.
    pub fn verified_before(self) -> Result<Verified<T>, BadRecord> {
        if self.format != FORMAT {
            return Err(BadRecord::Format(self.format));
        }
        if self.record.is_well_formed() {
            Ok(Verified(Arc::new(self)))
        } else {
            Err(BadRecord::Malformed)
        }
    }
}

impl<T> Verified<T> {
    /// The record with its signature, to pass on.
    pub fn signed(&self) -> &Signed<T> {
        &self.0
    }
}

impl<T> std::ops::Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.record
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, BorshSerialize, BorshDeserialize)]
    struct Grant(u64);

    impl Record for Grant {
        const DOMAIN: &'static str = "a test's grant";

        fn is_well_formed(&self) -> bool {
            true
        }
    }

    #[test]
    fn a_record_in_another_format_is_refused_as_such() {
        let key = NodeKey::from_seed([1; 32]);

        let grant = Grant(1);
        let mut bytes = borsh::to_vec(&Signed::new(grant, &key)).unwrap();
        let verify = |bytes: &[u8]| {
            borsh::from_slice::<Signed<Grant>>(bytes)
                .unwrap()
                .verify(&key.public())
                .err()
        };
        assert_eq!((bytes[0], verify(&bytes)), (1, None));
        bytes[0] = 2;
        assert_eq!(verify(&bytes), Some(BadRecord::Format(2)));
    }
}
