//! The seal of a log entry.

use arrayvec::ArrayVec;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::erasure::{self, MAX_DATA};
use crate::field::Symbol;
use crate::hash::{self, Domain, Hash};
use crate::kernel::{Kernel, SHORT_STRIDE_LEN};
use crate::{Digest, Inconsistent, LogCode, MAX_WIDTH, Position};

/// The payload's length, the hashes of the t fragments, and the fingerprints of the first k.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntrySeal {
    payload_bytes: u32,
    hashes: Vec<Hash>,
    pub(crate) fingerprints: Vec<Symbol>,
}

/// A fragment whose hash and fingerprint both match a seal. Only [`EntrySeal::check`] makes one.
#[derive(Clone, Debug)]
pub struct Fragment {
    position: usize,
    bytes: Bytes,
    /// These two tell which seals the fragment is consistent with.
    seed: Hash,
    fingerprint: Symbol,
}

impl Fragment {
    /// The position that it is for.
    pub fn position(&self) -> Position {
        self.position as Position
    }

    /// Its bytes.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl EntrySeal {
    /// Codes `payload`, laid end to end, into the t fragments.
    pub fn new(code: LogCode, payload: &[&[u8]]) -> (Self, Vec<Bytes>) {
        Self::with_hashes(code, payload, |_, fragment| hash::hash_fragment(fragment))
    }

    /// Seals what `hash` gives for each position and fragment.
    pub(crate) fn with_hashes(
        code: LogCode,
        payload: &[&[u8]],
        hash: impl Fn(Position, &[u8]) -> Hash,
    ) -> (Self, Vec<Bytes>) {
        let payload_bytes = payload.iter().map(|piece| piece.len()).sum();
        let fragment_bytes = Self::fragment_bytes(code, payload_bytes);
        let mut all = Vec::with_capacity(code.width() * fragment_bytes);
        payload
            .iter()
            .for_each(|piece| all.extend_from_slice(piece));
        all.resize(code.width() * fragment_bytes, 0);

        let (data, parity) = all.split_at_mut(code.data() * fragment_bytes);
        for (row, fragment) in parity.chunks_mut(fragment_bytes).enumerate() {
            erasure::encode(data.chunks(fragment_bytes), row, fragment);
        }

        let all = Bytes::from(all);
        let mut seal = Self {
            payload_bytes: u32::try_from(payload_bytes).expect("a payload is at most a few MiB"),
            hashes: (0..)
                .zip(all.chunks(fragment_bytes))
                .map(|(at, bytes)| hash(at, bytes))
                .collect(),
            fingerprints: Vec::new(),
        };
        let data: ArrayVec<_, MAX_DATA> = all.chunks(fragment_bytes).take(code.data()).collect();
        let point = hash::point(&seal.seed(code));
        seal.fingerprints = Kernel::best().fingerprints(point, &data).to_vec();

        let fragments = all.chunks(fragment_bytes).map(|bytes| all.slice_ref(bytes));
        (seal, fragments.collect())
    }

    /// The payload's length.
    pub fn payload_bytes(&self) -> usize {
        self.payload_bytes as usize
    }

    /// The length of each fragment of a payload of this length.
    pub fn fragment_bytes(code: LogCode, payload_bytes: usize) -> usize {
        let strides = payload_bytes.div_ceil(code.data() * SHORT_STRIDE_LEN);
        strides.max(1) * SHORT_STRIDE_LEN
    }

    /// Names the entry that has this seal and this header.
    pub fn digest(&self, header: &[u8]) -> Digest {
        let both = borsh::to_vec(&(header, self)).expect("writing to memory cannot fail");
        Digest(Domain::Entry.hash(&[&both]))
    }

    /// Checks one fragment. The seal and the fragment may be any bytes at all.
    pub fn check(
        &self,
        code: LogCode,
        position: Position,
        fragment: Bytes,
    ) -> Result<Fragment, Inconsistent> {
        let position = usize::from(position);
        if !self.is_well_formed(code)
            || position >= code.width()
            || fragment.len() != Self::fragment_bytes(code, self.payload_bytes as usize)
        {
            return Err(Inconsistent::Malformed);
        }
        if hash::hash_fragment(&fragment) != self.hashes[position] {
            return Err(Inconsistent::Hash);
        }

        let seed = self.seed(code);
        let fingerprint = Kernel::best().fingerprints(hash::point(&seed), &[&fragment])[0];
        if fingerprint != self.fingerprint(position) {
            return Err(Inconsistent::Fingerprint);
        }
        Ok(Fragment {
            position,
            bytes: fragment,
            seed,
            fingerprint,
        })
    }

    /// The payload, or `None` unless k positions are among these fragments of this seal.
    pub fn decode(&self, code: LogCode, fragments: &[Fragment]) -> Option<Bytes> {
        if !self.is_well_formed(code) {
            return None;
        }
        let seed = self.seed(code);
        let mut shares = [None; MAX_WIDTH];
        for fragment in fragments {
            if fragment.seed == seed && fragment.fingerprint == self.fingerprint(fragment.position)
            {
                shares[fragment.position] = Some(&fragment.bytes[..]);
            }
        }

        let mut payload = erasure::decode(code.data(), &shares[..code.width()])?;
        payload.truncate(self.payload_bytes as usize);
        Some(payload.into())
    }

    fn is_well_formed(&self, code: LogCode) -> bool {
        self.hashes.len() == code.width() && self.fingerprints.len() == code.data()
    }

    pub(crate) fn seed(&self, code: LogCode) -> Hash {
        Domain::EntrySeed.hash(&[
            &[code.faults() as u8],
            &self.payload_bytes.to_le_bytes(),
            self.hashes.as_flattened(),
        ])
    }

    fn fingerprint(&self, position: usize) -> Symbol {
        erasure::coded_fingerprint(self.fingerprints.iter().copied(), position)
    }
}
