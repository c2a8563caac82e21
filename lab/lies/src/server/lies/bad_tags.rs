//! Gives tags that some members accept and others do not, which the client that carries them cannot
//! tell. It also blames the other members' tags.

use rand::Rng;
use stonework_protocol::Positions;
use stonework_protocol::wire::{Refusal, Request, RequestBody, ResponseBody};

use super::{Handling, Lie, LieContext};

pub(super) struct BadTags;

impl Lie for BadTags {
    fn request(&mut self, context: &mut LieContext, request: &Request) -> Handling {
        match request.body {
            RequestBody::Prepare { .. } | RequestBody::Vouch { .. } => Handling::Intercept,
            RequestBody::Commit { .. } if context.rng.random_ratio(1, 8) => Handling::Intercept,
            _ => Handling::Pass,
        }
    }

    fn answer(&mut self, context: &mut LieContext, _request: &Request, answer: &mut ResponseBody) {
        match answer {
            ResponseBody::Tags { macs, .. } => macs
                .iter_mut()
                .for_each(|mac| mac[0] ^= u8::from(context.rng.random::<bool>())),
            ResponseBody::Committed { incarnations, .. } => {
                let forged = Positions::all(incarnations.numbers.len());
                *answer = ResponseBody::Refused(Refusal::TooFewTags {
                    forged,
                    outdated: Positions::default(),
                });
            }
            _ => {}
        }
    }
}
