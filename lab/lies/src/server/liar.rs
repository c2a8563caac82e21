//! Applies a lie to the frames that pass the proxy. It decodes them, pairs each response with its
//! request, and encodes the result. It has no sockets and no clock, so tests can drive it.

use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
use stonework_map::{NodeKey, PublicKey};
use stonework_protocol::Time;
use stonework_protocol::wire::{Message, Request, RequestBody, RequestId, Response, ResponseBody};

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
    /// A frame in two parts.
    ToCaller(Vec<u8>, Bytes),
    /// A frame for the caller.
    Later(Duration, Bytes),
}

/// One caller's link. A call may use one id for requests of several kinds, so the kind is part of
/// the key.
pub(super) struct Conversation {
    caller: PublicKey,
    questions: FxHashMap<(RequestId, Kind), Request>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Authorize,
    Tags,
    Commit,
    Read,
    Fetch,
    Scan,
    Pending,
    AnnounceIncarnation,
    ListDigests,
    ListVersions,
}

impl Kind {
    const ALL: [Self; 10] = [
        Self::Tags,
        Self::Commit,
        Self::Read,
        Self::Authorize,
        Self::Fetch,
        Self::Scan,
        Self::Pending,
        Self::AnnounceIncarnation,
        Self::ListDigests,
        Self::ListVersions,
    ];

    fn of_request(body: &RequestBody) -> Self {
        match body {
            RequestBody::Authorize(_) => Self::Authorize,
            RequestBody::Prepare { .. } | RequestBody::Vouch { .. } => Self::Tags,
            RequestBody::Commit { .. } => Self::Commit,
            RequestBody::Read { .. } | RequestBody::SparedRead { .. } => Self::Read,
            RequestBody::Fetch { .. } => Self::Fetch,
            RequestBody::Scan { .. } => Self::Scan,
            RequestBody::ListPending { .. } | RequestBody::ListAbandoned { .. } => Self::Pending,
            RequestBody::AnnounceIncarnation { .. } => Self::AnnounceIncarnation,
            RequestBody::ListDigests { .. } => Self::ListDigests,
            RequestBody::ListVersions { .. } => Self::ListVersions,
        }
    }

    fn of_response(answer: &ResponseBody) -> &'static [Self] {
        match answer {
            ResponseBody::Authorized => &[Self::Authorize],
            ResponseBody::Tags { .. } => &[Self::Tags],
            ResponseBody::Committed { .. } => &[Self::Commit],
            ResponseBody::Reports { .. } => &[Self::Read],
            ResponseBody::Fetched { .. } => &[Self::Fetch],
            ResponseBody::Scanned { .. } => &[Self::Scan],
            ResponseBody::Pending { .. } => &[Self::Pending],
            ResponseBody::IncarnationRecorded { .. } => &[Self::AnnounceIncarnation],
            ResponseBody::Digests { .. } => &[Self::ListDigests],
            ResponseBody::Versions(_) => &[Self::ListVersions],
            ResponseBody::Refused(_) => &Self::ALL,
            ResponseBody::SlowDown { .. } => &[],
        }
    }
}

impl Conversation {
    pub fn new(caller: PublicKey) -> Self {
        Self {
            caller,
            questions: FxHashMap::default(),
        }
    }
}

pub(super) struct Liar {
    mode: Mode,
    lie: Box<dyn Lie>,
    context: LieContext,
}

impl Liar {
    pub fn new(key: NodeKey, mode: Mode, seed: u64) -> Self {
        Self {
            mode,
            lie: lies::make(mode),
            context: LieContext::new(key, SmallRng::seed_from_u64(seed)),
        }
    }

    pub fn set_mode(&mut self, mode: Mode) {
        if std::mem::replace(&mut self.mode, mode) != mode {
            self.lie = lies::make(mode);
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.context.now = now;
    }

    pub fn handle_request(&mut self, conversation: &mut Conversation, frame: Bytes) -> Output {
        let Ok(mut request) = Request::decode(frame.clone()) else {
            return Output::ToServer(frame);
        };
        self.context.caller = conversation.caller;
        // Even an honest proxy notes the records, since it may be told to lie at any moment.
        if let RequestBody::Authorize(auth_records) = &request.body {
            self.context.learn(auth_records);
        }
        match self.lie.request(&mut self.context, &request) {
            Handling::Pass => Output::ToServer(frame),
            Handling::Intercept => {
                if conversation.questions.len() >= MAX_QUESTIONS {
                    conversation.questions.clear();
                }
                request.pieces_mut().map(std::mem::take);
                conversation
                    .questions
                    .insert((request.id, Kind::of_request(&request.body)), request);
                Output::ToServer(frame)
            }
            Handling::Drop => Output::Nothing,
            Handling::Answer(answer) => encode(Response {
                id: request.id,
                epoch: request.epoch,
                is_full: false,
                body: answer,
            }),
        }
    }

    pub fn handle_response(&mut self, conversation: &mut Conversation, frame: Bytes) -> Output {
        let questions = &mut conversation.questions;
        let response = (!questions.is_empty())
            .then(|| Response::decode(frame.clone()).ok())
            .flatten();
        let watched = response.and_then(|response| {
            let request = Kind::of_response(&response.body)
                .iter()
                .find_map(|&kind| questions.remove(&(response.id, kind)));
            Some((request?, response))
        });
        self.context.caller = conversation.caller;
        let Some((request, mut response)) = watched else {
            return self.deliver(frame);
        };
        self.lie
            .answer(&mut self.context, &request, &mut response.body);
        encode(response)
    }

    fn deliver(&mut self, frame: Bytes) -> Output {
        match self.lie.deliver(&mut self.context, &frame) {
            Delivery::Now => Output::ToCaller(Vec::new(), frame),
            Delivery::After(delay) => Output::Later(delay, frame),
            Delivery::Never => Output::Nothing,
            Delivery::Instead(other) => Output::ToCaller(Vec::new(), other),
        }
    }
}

fn encode(response: Response) -> Output {
    let mut head = Vec::with_capacity(256);
    let tail = response.encode(&mut head);
    Output::ToCaller(head, tail)
}
