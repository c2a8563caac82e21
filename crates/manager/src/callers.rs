//! How to answer on each link: in which format, and whether with a greeting.

use std::collections::HashMap;

use stonework_control::message::{self, Response};
use stonework_control::{FORMATS, Greeting};
use stonework_net::LinkId;

#[derive(Clone, Copy)]
struct Manner {
    format: u8,
    /// A release before 0.3.0 would not understand a greeting, but it names the format of a frame without one.
    greets: bool,
}

#[derive(Default)]
pub(crate) struct Callers(HashMap<LinkId, Manner>);

impl Callers {
    /// `format` is the one that both ends know, if there is any.
    pub(crate) fn note(&mut self, link: LinkId, format: Option<u8>, greets: bool) {
        let format = format.unwrap_or(FORMATS.oldest);
        self.0.insert(link, Manner { format, greets });
    }

    pub(crate) fn forget(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    pub(crate) fn encode(&self, link: LinkId, greeting: &Greeting, response: &Response) -> Vec<u8> {
        let manner = self.0.get(&link).copied().unwrap_or(Manner {
            format: FORMATS.oldest,
            greets: true,
        });
        message::encode_in(manner.format, manner.greets.then_some(greeting), response)
    }
}
