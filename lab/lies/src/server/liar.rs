//! Applies a lie to the frames that pass the proxy. It decodes them, pairs each response with its
//! request, and encodes the result. It has no sockets and no clock, so tests can drive it.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::{FxHashMap, FxHashSet};
use stonework_map::{NodeKey, PublicKey};
use stonework_wire::{Body, Request, Response};

use super::Mode;
use super::lies::{self, Delivery, Handling, Lie, LieContext};

/// When one link has more unanswered requests than this, they are all forgotten, and their
/// responses pass unchanged.
const MAX_QUESTIONS: usize = 8192;

/// What comes of one frame.
#[derive(Debug, PartialEq)]
pub(super) enum Output {
    Nothing,
    ToServer(Bytes),
    ToCaller(Bytes),
    /// A frame for the caller.
    Later(Duration, Bytes),
}

/// One caller's link.
pub(super) struct Conversation {
    caller: PublicKey,
    /// Each with the number of responses to come, since a caller repeats a request under its id.
    questions: FxHashMap<u64, (Request, usize)>,
}

impl Conversation {
    pub fn new(caller: PublicKey) -> Self {
        Self {
            caller,
            questions: FxHashMap::default(),
        }
    }

    fn note(&mut self, mut request: Request) {
        if self.questions.len() >= MAX_QUESTIONS {
            self.questions.clear();
        }
        (request.shown, request.payload) = (None, Bytes::new());
        if let Body::Put { evidence, .. } = &mut request.body {
            *evidence = Bytes::new();
        }
        self.questions.entry(request.id).or_insert((request, 0)).1 += 1;
    }

    fn take(&mut self, id: u64) -> Option<Request> {
        let Entry::Occupied(mut entry) = self.questions.entry(id) else {
            return None;
        };
        entry.get_mut().1 -= 1;
        match entry.get() {
            (_, 0) => Some(entry.remove().0),
            (request, _) => Some(request.clone()),
        }
    }
}

pub(super) struct Liar {
    mode: Mode,
    lie: Box<dyn Lie>,
    context: LieContext,
    /// The labels of the requests that this mode has lied about.
    lied_about: FxHashSet<&'static str>,
    news: VecDeque<String>,
}

impl Liar {
    pub fn new(key: NodeKey, mode: Mode, seed: u64) -> Self {
        Self {
            mode,
            lie: lies::make(mode),
            context: LieContext::new(key, SmallRng::seed_from_u64(seed)),
            lied_about: FxHashSet::default(),
            news: VecDeque::new(),
        }
    }

    pub fn set_mode(&mut self, mode: Mode) {
        if std::mem::replace(&mut self.mode, mode) != mode {
            self.lie = lies::make(mode);
            self.lied_about.clear();
        }
    }

    pub fn set_time(&mut self, now: Duration) {
        self.context.now = now;
    }

    /// The next line for the log.
    pub fn poll_news(&mut self) -> Option<String> {
        self.news.pop_front()
    }

    pub fn handle_request(&mut self, conversation: &mut Conversation, frame: Bytes) -> Output {
        let Ok(request) = Request::decode(frame.clone()) else {
            return Output::ToServer(frame);
        };
        self.context.caller = conversation.caller;
        // Even an honest proxy notes the records, since it may be told to lie at any moment.
        if let Some(shown) = &request.shown {
            self.context.learn(shown);
        }

        let output = match self.lie.request(&mut self.context, &request) {
            Handling::Pass => {
                conversation.note(request);
                return Output::ToServer(frame);
            }
            Handling::Drop => Output::Nothing,
            Handling::Answer(result) => Output::ToCaller(encode(&Response {
                id: request.id,
                result,
                payload: Bytes::new(),
            })),
        };
        self.note_lie(&request);
        output
    }

    pub fn handle_response(&mut self, conversation: &mut Conversation, frame: Bytes) -> Output {
        let truth = Response::decode(frame.clone()).ok();
        let paired = truth.and_then(|truth| Some((conversation.take(truth.id)?, truth)));
        let Some((request, truth)) = paired else {
            return Output::ToCaller(frame);
        };

        self.context.caller = conversation.caller;
        let mut response = truth.clone();
        self.lie.answer(&mut self.context, &request, &mut response);
        let told = match response == truth {
            true => frame.clone(),
            false => encode(&response),
        };
        let output = match self.lie.deliver(&mut self.context, &told) {
            Delivery::Now => Output::ToCaller(told),
            Delivery::After(delay) => Output::Later(delay, told),
            Delivery::Never => Output::Nothing,
            Delivery::Instead(other) => Output::ToCaller(other),
        };
        if output != Output::ToCaller(frame) {
            self.note_lie(&request);
        }
        output
    }

    fn note_lie(&mut self, request: &Request) {
        let label = request.body.label();
        if self.lied_about.insert(label) {
            (self.news).push_back(format!("{}: lied about {label}", self.mode));
        }
    }
}

pub(super) fn encode(response: &Response) -> Bytes {
    let mut frame = Vec::with_capacity(1024 + response.payload.len());
    let payload = response.encode(&mut frame);
    frame.extend_from_slice(&payload);
    frame.into()
}
