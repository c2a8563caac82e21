//! Everything that was ever sent, lost or not. The liars know all of it, and so do the checks.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use stonework_map::{BlockId, Code, Epoch, GroupId, Position, ServerId};
use stonework_protocol::tag::Mac;
use stonework_protocol::wire::DigestEntry;
use stonework_protocol::{
    IncarnationNotice, Rank, Revealed, RunVersion, Secret, SecretHash, Start, Version,
};
use stonework_seal::SealDigest;

use crate::contents;

/// One member's answer to a Prepare or a Vouch.
pub struct Tags {
    pub version: RunVersion,
    pub epoch: Epoch,
    pub from: Position,
    pub start: Start,
    pub macs: Vec<Mac>,
}

#[derive(Default)]
pub struct MessageLog {
    /// Every attempt that was prepared, oldest first.
    pub attempts: Vec<RunVersion>,
    secrets: BTreeMap<SecretHash, Secret>,
    /// Whole pieces, by position. One that was never sent is empty.
    pieces: BTreeMap<SealDigest, Vec<Bytes>>,
    /// The numbers of the writes that some revealed version carries.
    pub revealed_numbers: BTreeSet<u64>,
    pub tags: BTreeMap<SecretHash, Vec<Tags>>,
    pub notices: BTreeMap<(ServerId, GroupId), Vec<IncarnationNotice>>,
    pub digest_pages: Vec<((ServerId, GroupId), Vec<DigestEntry>)>,
}

impl MessageLog {
    pub fn note_prepare(
        &mut self,
        code: Code,
        version: &RunVersion,
        position: Position,
        pieces: &Bytes,
    ) {
        if !self.attempts.iter().rev().any(|known| known == version) {
            self.attempts.push(version.clone());
        }
        let piece_len = pieces.len() / version.digests.len().max(1);
        for (index, digest) in version.digests.iter().enumerate() {
            let known = self
                .pieces
                .entry(*digest)
                .or_insert_with(|| vec![Bytes::new(); code.width()]);
            known[usize::from(position)] = pieces.slice(index * piece_len..(index + 1) * piece_len);
        }

        // The secret of a steward's rewrite is known from its first Prepare, before most of its
        // pieces are.
        if self.secrets.contains_key(&version.secret_hash) {
            self.note_revealed(code, version);
        }
    }

    /// Says whether the secret is news.
    pub fn note_secret(&mut self, code: Code, version: &RunVersion, secret: Secret) -> bool {
        if self.secrets.insert(version.secret_hash, secret).is_some() {
            return false;
        }
        self.note_revealed(code, version);
        true
    }

    fn note_revealed(&mut self, code: Code, version: &RunVersion) {
        for pieces in version
            .digests
            .iter()
            .filter_map(|digest| self.pieces.get(digest))
        {
            let halves =
                [0, code.data() / 2].map(|position| pieces[position].get(code.seal_len()..));
            self.revealed_numbers
                .extend(halves.into_iter().flatten().map(contents::claimed_number));
        }
    }

    /// The secret of a steward's rewrite is the rank of the write that it repeats, so the liars
    /// need not wait for it.
    pub fn guess_secret(&mut self, code: Code, version: &RunVersion) {
        if version.rank.timestamp != Rank::STEWARD_TIMESTAMP {
            return;
        }
        let origins = self
            .versions(version.first)
            .map(|it| it.rank)
            .chain([Rank::default()]);
        let mut guesses = origins.map(|it| {
            Secret((u128::from(it.generation.0) << 64 | u128::from(it.timestamp)).to_le_bytes())
        });

        let secret = guesses.find(|secret| secret.hash() == version.secret_hash);
        drop(guesses);
        secret
            .into_iter()
            .for_each(|secret| _ = self.note_secret(code, version, secret));
    }

    pub fn note_notice(&mut self, server: ServerId, group: GroupId, notice: IncarnationNotice) {
        let known = self.notices.entry((server, group)).or_default();
        if known.last() != Some(&notice) {
            known.push(notice);
        }
    }

    pub fn note_digest_page(&mut self, server: ServerId, group: GroupId, entries: &[DigestEntry]) {
        if !self
            .digest_pages
            .iter()
            .rev()
            .any(|(sender, known)| *sender == (server, group) && known == entries)
        {
            self.digest_pages.push(((server, group), entries.to_vec()));
        }
    }

    pub fn secret(&self, secret_hash: SecretHash) -> Option<Secret> {
        self.secrets.get(&secret_hash).copied()
    }

    pub fn is_revealed(&self, version: &Version) -> bool {
        *version == Version::UNWRITTEN || self.secrets.contains_key(&version.secret_hash)
    }

    /// Every version of the block that was prepared, oldest first.
    pub fn versions(&self, block: BlockId) -> impl Iterator<Item = Version> {
        let versions = self.attempts.iter().flat_map(RunVersion::versions);
        versions
            .filter(move |(other, _)| *other == block)
            .map(|(_, version)| version)
    }

    pub fn revealed_versions(&self, block: BlockId) -> Vec<Revealed> {
        self.versions(block)
            .filter_map(|version| {
                Some(Revealed {
                    version,
                    secret: self.secret(version.secret_hash)?,
                })
            })
            .collect()
    }

    pub fn whole_piece(&self, digest: SealDigest, position: Position) -> Bytes {
        self.pieces
            .get(&digest)
            .map(|pieces| pieces[usize::from(position)].clone())
            .unwrap_or_default()
    }

    /// As a correct server would keep it.
    pub fn piece(&self, code: Code, digest: SealDigest, position: Position) -> Bytes {
        code.cut(
            position,
            &self.whole_piece(digest, position),
            Bytes::copy_from_slice,
        )
    }
}
