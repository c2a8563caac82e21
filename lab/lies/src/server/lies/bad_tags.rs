//! Signs receipts and votes that do not count. A writer that took one on trust would have a
//! certificate that a closer or the manager later refuses.

use rand::Rng;
use stonework_map::{Digest, Epoch, Statement};
use stonework_wire::{Body, Reply, Request, Response};

use super::{Lie, LieContext, vote};

pub(super) struct BadTags;

impl Lie for BadTags {
    fn answer(&mut self, context: &mut LieContext, request: &Request, response: &mut Response) {
        let (mut statement, signature) = match (&request.body, &mut response.result) {
            (
                &Body::Put { segment, shape, .. },
                Ok(Reply::Receipt {
                    descriptor,
                    signature,
                }),
            ) => {
                let descriptor = *descriptor;
                let receipt = Statement::Receipt {
                    segment,
                    descriptor,
                    shape,
                };
                (receipt, signature)
            }
            (
                Body::Amend { change, .. },
                Ok(Reply::Vote {
                    catalog,
                    pinned,
                    signature,
                }),
            ) => (vote(request.volume, change, *catalog, *pinned), signature),
            _ => return,
        };

        // All but the first are good signatures, for another seat or of another statement.
        let (mut position, mut since) = (signature.position, signature.since);
        match context.rng.random_range(0..5) {
            0 => return signature.signature[context.rng.random_range(0..64)] ^= 1,
            1 => position ^= 1,
            2 => position = u8::MAX,
            3 => since = Epoch(since.0 ^ 1 << context.rng.random_range(0..32)),
            _ => match &mut statement {
                Statement::Receipt { descriptor, .. } => *descriptor = Digest::default(),
                Statement::Vote { after, .. } => *after ^= 1,
            },
        }
        *signature = statement.sign(&context.key, position, since);
    }
}
