//! Gives tags that some members accept and others do not, which the client that carries them cannot tell. It also
//! blames the other members' tags.

use rand::Rng;
use stonework_protocol::Positions;
use stonework_protocol::wire::{Answer, Ask, Refusal, Request};

use super::{Fate, Lie, Scene};

pub(super) struct BadTags;

impl Lie for BadTags {
    fn request(&mut self, scene: &mut Scene, request: &Request) -> Fate {
        match request.ask {
            Ask::Prepare { .. } | Ask::Vouch { .. } => Fate::Watch,
            Ask::Commit { .. } if scene.rng.random_ratio(1, 8) => Fate::Watch,
            _ => Fate::Pass,
        }
    }

    fn answer(&mut self, scene: &mut Scene, _request: &Request, answer: &mut Answer) {
        match answer {
            Answer::Tags { macs, .. } => macs.iter_mut().for_each(|mac| mac[0] ^= u8::from(scene.rng.random::<bool>())),
            Answer::Committed { starts, .. } => {
                let forged = Positions::all(starts.0.len());
                *answer = Answer::Refused(Refusal::TooFewTags { forged, voided: Positions::default() });
            }
            _ => {}
        }
    }
}
