//! What the members of a group sign, and when enough of them have.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_mutant::mutant;

use crate::{
    CatalogRoot, Digest, Epoch, Group, GroupId, Line, Mark, NodeKey, Pinned, Position, PublicKey,
    Seat, SegmentId, Shape, Volume, VolumeId,
};

/// What a member vouches for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
#[allow(missing_docs, reason = "the variants' comments name the fields")]
pub enum Statement {
    /// A receipt: the member has checked its column of this segment, and has it on its disk.
    Receipt {
        segment: SegmentId,
        descriptor: Digest,
        shape: Shape,
    },
    /// A vote: this catalog is the result of a valid change, and the member has it on its disk. Beside it
    /// the pins keep this much.
    Vote {
        volume: VolumeId,
        group: GroupId,
        after: u64,
        mark: Mark,
        catalog: CatalogRoot,
        pinned: Pinned,
    },
}

/// One member's signature on a [`Statement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeatSignature {
    /// The member's position.
    pub position: Position,
    /// The [`Seat::since`] of its seat.
    pub since: Epoch,
    /// The Ed25519 signature.
    pub signature: [u8; 64],
}

impl Statement {
    /// The receipt for the segment of this line.
    pub fn receipt(line: &Line) -> Self {
        Self::Receipt {
            segment: line.segment,
            descriptor: line.descriptor,
            shape: line.shape,
        }
    }

    /// Signs as the member that has held `position` since that epoch.
    pub fn sign(&self, key: &NodeKey, position: Position, since: Epoch) -> SeatSignature {
        let signature = key.sign(&self.message(position, since));
        SeatSignature {
            position,
            since,
            signature,
        }
    }

    /// Whether the server that has this seat at this position made the signature.
    pub fn is_signed_by(&self, position: Position, seat: &Seat, signature: &SeatSignature) -> bool {
        (signature.position, signature.since) == (position, seat.since)
            && seat
                .endpoint
                .key
                .signed(&self.message(position, seat.since), &signature.signature)
    }

    fn message(&self, position: Position, since: Epoch) -> Vec<u8> {
        let message = ("stonework 1 statement", self, position, since);
        borsh::to_vec(&message).expect("writing to memory cannot fail")
    }
}

/// Signatures that are meant to come from n − f distinct positions of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate(pub Vec<SeatSignature>);

impl Certificate {
    /// Whether n − f positions have signed the statement.
    ///
    /// A write that was acknowledged on a member's receipt must outlive that member's replacement.
    /// So the former member counts for its position until the volume has a commit that names the
    /// new epoch. It never counts afterwards, because it is then free to leave.
    pub fn proves(&self, statement: &Statement, group: &Group, volume: &Volume) -> bool {
        self.proves_with(&GoodSignatures::default(), statement, group, volume)
    }

    /// The same, without checking again the signatures that are known to be good.
    pub fn proves_with(
        &self,
        good: &GoodSignatures,
        statement: &Statement,
        group: &Group,
        volume: &Volume,
    ) -> bool {
        if self.0.len() > group.code.width() + 1 {
            return false;
        }

        let former_counts = volume
            .share(group.id)
            .is_some_and(|share| share.epoch < group.epoch);
        mutant!(former_signs_on => let former_counts = true);
        mutant!(present_members_only => let former_counts = false);
        let earlier = if former_counts {
            1 + group.abandoned.len()
        } else {
            0
        };
        mutant!(abandoned_receipts_void => let earlier = earlier.min(1));
        let seats = group.signers().take(group.members.len() + earlier);

        let (mut positions, mut signers) = (0u32, 0);
        for (position, seat) in seats {
            let signature = self.signature_of(position, seat);
            let is_good = |signature| {
                good.has(statement, seat, signature)
                    || statement.is_signed_by(position, seat, signature)
            };
            if signature.is_some_and(is_good) {
                signers += usize::from(positions >> position & 1 == 0 || mutant!(counts_signers));
                positions |= 1 << position;
            }
        }
        signers >= group.code.quorum() - usize::from(mutant!(few_receipts))
    }

    fn signature_of(&self, position: Position, seat: &Seat) -> Option<&SeatSignature> {
        (self.0.iter()).find(|it| (it.position, it.since) == (position, seat.since))
    }

    /// Whether a signature claims a seat that is newer than this record of the group.
    pub fn is_ahead_of(&self, group: &Group) -> bool {
        self.0.iter().any(|signature| signature.since > group.epoch)
    }
}

/// Signatures that have passed their check, which can so be made ahead and on another thread.
///
/// It says only which key has signed what. That stays true whatever becomes of the group.
#[derive(Debug, Default)]
pub struct GoodSignatures(Vec<(SeatSignature, PublicKey, Statement)>);

impl GoodSignatures {
    /// Adds those of the certificate that the group's seats have made, at most one for each.
    pub fn check(&mut self, certificate: &Certificate, statement: &Statement, group: &Group) {
        for (position, seat) in group.signers() {
            if let Some(signature) = certificate.signature_of(position, seat)
                && (statement.is_signed_by(position, seat, signature) || mutant!(good_unchecked))
            {
                self.0.push((*signature, seat.endpoint.key, *statement));
            }
        }
    }

    fn has(&self, statement: &Statement, seat: &Seat, signature: &SeatSignature) -> bool {
        self.0
            .contains(&(*signature, seat.endpoint.key, *statement))
    }
}

/// A segment, with the receipts that should prove it stored.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certified {
    /// The segment, with all its parts live.
    pub line: Line,
    /// Signatures on [`Statement::receipt`].
    pub certificate: Certificate,
}
