//! One file for each kind of lying client.

mod flood;
mod hoard;
mod junk_hashes;
mod largest_stamp;
mod mixed_blocks;
mod never_commit;
mod never_read;
mod partial_commit;
mod tags;
mod unauthorized;
mod wrong_fingerprints;

use anyhow::Result;

use super::Mode;
use super::lying_client::LyingClient;

pub(super) fn tell(mode: Mode, client: &mut LyingClient) -> Result<()> {
    match mode {
        Mode::MixedBlocks => mixed_blocks::tell(client),
        Mode::WrongFingerprints => wrong_fingerprints::tell(client),
        Mode::JunkHashes => junk_hashes::tell(client),
        Mode::PartialCommit => partial_commit::tell(client),
        Mode::NeverCommit => never_commit::tell(client),
        Mode::ForgedTags => tags::forge(client),
        Mode::ReplayedTags => tags::replay(client),
        Mode::LargestStamp => largest_stamp::tell(client),
        Mode::Hoard => hoard::tell(client),
        Mode::Flood => flood::tell(client),
        Mode::NeverRead => never_read::tell(client),
        Mode::ReadOnly => unauthorized::read_only(client),
        Mode::Deposed => unauthorized::fenced(client),
        Mode::OtherVolume => unauthorized::other_volume(client),
        Mode::NoGrant => unauthorized::no_grant(client),
    }
}
