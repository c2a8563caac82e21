//! Which of a log's noticed segments a salvage leaves out.
//!
//! A notice outlives more losses than its segment does. A salvage that applied it all the same would hide
//! committed blocks behind some that nobody can read. But a read also fails for passing reasons. So a column
//! counts as lost only if its servers deny having it, or have been given up or replaced and stay down. The
//! salvage waits for any other server whose answer matters.

use std::time::Duration;

use bytes::Bytes;
use stonework_map::{GroupId, Line, Rows, ServerId};
use stonework_task::{Session, Time};
use stonework_wire::{Body, Priority, Refusal};

/// How long a whole salvage waits for servers that seem to be down.
const PATIENCE: Duration = Duration::from_secs(10);

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// One salvage's questions to the volume's groups.
pub struct Survey<'a> {
    session: &'a Session,
    patience_ends: Time,
}

impl<'a> Survey<'a> {
    pub fn new(session: &'a Session) -> Self {
        Self {
            session,
            patience_ends: session.context().now() + PATIENCE,
        }
    }

    /// Whether a part of these segments, which are in the volume's groups, has fewer than m columns left.
    pub async fn is_any_lost(&self, lines: impl Iterator<Item = &Line>) -> bool {
        for line in lines {
            for part in 0..line.shape.parts() as u8 {
                if self.is_lost(line, part).await {
                    return true;
                }
            }
        }
        false
    }

    async fn is_lost(&self, line: &Line, part: u8) -> bool {
        let (context, credentials) = (self.session.context(), self.session.credentials());
        let (segment, rows) = (line.segment, Rows::first(1));
        let group = credentials.group(segment.group).expect("it is proven");
        let mut round = self.session.round(Priority::Guest);
        let mut answers = Vec::<Option<bool>>::new();
        for (_, seat) in group.sources() {
            let get = Body::Get {
                segment,
                part,
                rows,
            };
            round.send(seat.endpoint.server, get, Bytes::new());
            answers.push(None);
        }

        loop {
            let columns = |if_unknown: bool| {
                let sources = group.sources().zip(&answers);
                let having = sources.filter(|((_, seat), has_part)| {
                    has_part.unwrap_or(if_unknown && !self.is_gone(group.id, seat.endpoint.server))
                });
                let bits = having.fold(0u32, |bits, ((position, _), _)| bits | 1 << position);
                bits.count_ones() as usize
            };
            let is_lost = columns(true) < group.code.data();
            if is_lost || columns(false) >= group.code.data() {
                return is_lost;
            }

            if let Some(answer) = context.timeout(REVIEW_INTERVAL, round.next()).await {
                match answer.result {
                    Ok(_) => answers[answer.index] = Some(true),
                    Err(Refusal::Missing) => answers[answer.index] = Some(false),
                    Err(_) => {}
                }
            }
        }
    }

    /// Whether a server that has not answered is no longer awaited.
    fn is_gone(&self, group: GroupId, server: ServerId) -> bool {
        let (context, credentials) = (self.session.context(), self.session.credentials());
        let log = &credentials.volume.log;
        let is_lost = (log.seat_of(server)).is_some_and(|(at, _)| log.lost_members.contains(at));
        let mut members = credentials
            .group(group)
            .into_iter()
            .flat_map(|it| &it.members);
        context.is_down(server)
            && context.now() >= self.patience_ends
            && (is_lost || members.all(|seat| seat.endpoint.server != server))
    }
}
