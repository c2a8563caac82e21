//! The kinds of lying client.

mod holders;
mod seals;
mod sieges;
mod tags;
mod unauthorized;
mod unfinished;

use anyhow::Result;

use super::lying_client::LyingClient;
use super::sharer::Sharer;
use super::{Mode, Report};

pub(super) fn tell(client: LyingClient) -> Result<Report> {
    match client.plan.mode {
        Mode::MixedBlocks => as_sharer(client, seals::mixed_blocks),
        Mode::WrongFingerprints => as_sharer(client, seals::wrong_fingerprints),
        Mode::JunkHashes => as_sharer(client, seals::junk_hashes),
        Mode::PartialCommit => as_sharer(client, unfinished::partial_commit),
        Mode::NeverCommit => as_sharer(client, unfinished::never_commit),
        Mode::OnlyAnnounce => as_sharer(client, unfinished::only_announce),
        Mode::ForgedTags => as_sharer(client, tags::forge),
        Mode::ReplayedTags => as_sharer(client, tags::replay),
        Mode::LargestStamp => as_sharer(client, sieges::largest_stamp),
        Mode::Hoard => as_sharer(client, sieges::hoard),
        Mode::Flood => as_sharer(client, sieges::flood),
        Mode::NeverRead => as_sharer(client, sieges::never_read),
        Mode::RetireLoop => as_sharer(client, sieges::retire_loop),
        Mode::ReadOnly => as_sharer(client, unauthorized::read_only),
        Mode::Deposed => as_sharer(client, unauthorized::deposed),
        Mode::OtherVolume => as_sharer(client, unauthorized::other_volume),
        Mode::NoGrant => as_sharer(client, unauthorized::no_grant),
        Mode::InconsistentFragments => as_holder(client, holders::inconsistent_fragments),
        Mode::JunkSeals => as_holder(client, holders::junk_seals),
        Mode::BadCertificates => as_holder(client, holders::bad_certificates),
        Mode::MalformedIndex => as_holder(client, holders::malformed_index),
        Mode::Misdeeds => as_holder(client, holders::misdeeds),
        Mode::HoardSegments => as_holder(client, holders::hoard_segments),
        Mode::FloodSegments => as_holder(client, holders::flood_segments),
        Mode::CommitLoop => as_holder(client, holders::commit_loop),
        Mode::CloseLoop => as_holder(client, holders::close_loop),
    }
}

fn as_sharer(client: LyingClient, lie: fn(&mut Sharer) -> Result<()>) -> Result<Report> {
    let mut sharer = Sharer::new(client)?;
    lie(&mut sharer)?;
    Ok(sharer.report().clone())
}

fn as_holder(mut client: LyingClient, lie: fn(&mut LyingClient) -> Result<()>) -> Result<Report> {
    holders::take_the_volume(&mut client)?;
    lie(&mut client)?;
    Ok(client.report().clone())
}
