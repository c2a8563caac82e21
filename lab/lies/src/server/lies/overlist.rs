//! Makes work that nobody can show to be needless. It lists as many entries as a log may hold, and
//! asks for the certificate of every segment that a commit adds.

use stonework_map::Digest;
use stonework_wire::{Body, EntryHeader, EntryName, Reply, Request, Response};

use super::{Lie, LieContext};

pub(super) struct Overlist;

impl Lie for Overlist {
    fn answer(&mut self, context: &mut LieContext, request: &Request, response: &mut Response) {
        match (&request.body, &mut response.result) {
            (_, Ok(Reply::Entries(names))) => {
                let Some(volume) = context.volume(request.volume) else {
                    return;
                };
                let max_entries = (volume.log.quota_bytes / EntryHeader::OVERHEAD_BYTES) as usize;

                // Every liar adds the same names, which are above the mark and so cannot be obsolete.
                let digest = Digest::default();
                let false_names =
                    (volume.mark.number + 1..).map(|number| EntryName { number, digest });
                names.extend(false_names.take(max_entries.saturating_sub(names.len())));
                names.sort();
            }
            (
                Body::Amend {
                    change,
                    certificates,
                    ..
                },
                result @ Ok(_),
            ) if certificates.len() < change.adds.len() => {
                *result = Ok(Reply::Lacks((0..change.adds.len() as u32).collect()));
            }
            _ => {}
        }
    }
}
