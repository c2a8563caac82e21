//! Which connection is evicted when the gateway has as many as it may.
//!
//! **Problem.** If new connections were simply refused, anyone could keep every guest out by
//! holding idle ones.
//!
//! **Rule.** A new connection evicts one from the owner that has most. Each attachment is an owner,
//! and loses its newest connection, which is least likely to be its guest's. The clients that have
//! yet to open an attachment count as one owner. They lose the oldest connection of the [`Source`]
//! that has most, so that a flood does not push out a guest who is still negotiating. An attachment
//! that has ended has no share, and its connections go first.
//!
//! **Invariant.** An attachment never loses one of its first [`FAIR_CONNECTIONS`], if the gateway
//! has so many for each. Otherwise it keeps an even share, and at least one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use mio::Token;
use stonework_control::AttachmentId;

/// The token of a worker's waker. The tokens of connections count up from here.
pub(crate) const WAKER: Token = Token(0);

/// More connections than a guest needs to one volume.
const FAIR_CONNECTIONS: usize = 16;

/// The most connections that have large buffers, which is what `memory_bytes` allows for.
const MAX_LARGE_CONNECTIONS: usize = 192;

/// The attachment that a connection has opened, if any.
type Owner = Option<AttachmentId>;

/// All that tells clients apart before they have opened an attachment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Host(IpAddr),
    SharedSocket,
    OwnSocket(AttachmentId),
}

#[derive(Default)]
struct ConnectionTable {
    /// Each connection's worker. Tokens rise, so they are in order of age.
    owners: BTreeMap<Owner, BTreeMap<Token, usize>>,
    /// The connections that have no attachment, by where they have come from, and the reverse.
    by_source: BTreeMap<Source, BTreeSet<Token>>,
    sources: BTreeMap<Token, Source>,
    count: usize,
    large_count: usize,
    issued_tokens: usize,
}

impl ConnectionTable {
    /// Returns how many connections the owner now has.
    fn insert(&mut self, owner: Owner, token: Token, worker: usize) -> usize {
        let connections = self.owners.entry(owner).or_default();
        let earlier = connections.insert(token, worker);
        debug_assert!(earlier.is_none(), "a token was issued twice");
        self.count += 1;
        connections.len()
    }

    fn remove(&mut self, owner: Owner, token: Token) -> Option<usize> {
        let connections = self.owners.get_mut(&owner)?;
        let worker = connections.remove(&token)?;
        if connections.is_empty() {
            self.owners.remove(&owner);
        }
        if let Some(source) = self.sources.remove(&token)
            && let Some(tokens) = self.by_source.get_mut(&source)
        {
            tokens.remove(&token);
            if tokens.is_empty() {
                self.by_source.remove(&source);
            }
        }
        self.count -= 1;
        Some(worker)
    }
}

/// All the gateway's connections that have not been evicted.
#[derive(Default)]
pub(crate) struct Connections(Mutex<ConnectionTable>);

impl Connections {
    pub fn count(&self) -> usize {
        self.table().count
    }

    pub fn has_any(&self, attachment: AttachmentId) -> bool {
        self.table().owners.contains_key(&Some(attachment))
    }

    pub fn admit(self: &Arc<Self>, worker: usize, source: Source) -> ConnectionPermit {
        let mut table = self.table();
        table.issued_tokens += 1;
        let token = Token(WAKER.0 + table.issued_tokens);
        table.insert(None, token, worker);
        table.sources.insert(token, source);
        table.by_source.entry(source).or_default().insert(token);
        let only = match source {
            Source::OwnSocket(attachment) => Some(attachment),
            Source::Host(_) | Source::SharedSocket => None,
        };
        ConnectionPermit {
            connections: self.clone(),
            owner: None,
            has_large_buffers: false,
            token,
            only,
        }
    }

    /// Chooses a connection whose attachment is no longer on offer, for its worker to close.
    pub fn evict_ended(&self, offered: &BTreeSet<AttachmentId>) -> Option<(usize, Token)> {
        let mut table = self.table();
        let mut owners = table.owners.iter();
        let (&owner, open) =
            owners.find(|(owner, _)| owner.is_some_and(|id| !offered.contains(&id)))?;
        let (&token, _) = open.first_key_value()?;
        table.remove(owner, token).map(|worker| (worker, token))
    }

    /// Chooses a connection for its worker to close, unless every one is within its attachment's
    /// share. Every attachment could have `even_share` connections at once.
    pub fn evict(&self, even_share: usize) -> Option<(usize, Token)> {
        let share = even_share.clamp(1, FAIR_CONNECTIONS);
        let mut table = self.table();
        let owners = table
            .owners
            .iter()
            .filter(|(owner, open)| owner.is_none() || open.len() > share);
        let (&owner, open) = owners.max_by_key(|(_, open)| open.len())?;
        let &token = if owner.is_none() {
            let sources = table.by_source.values();
            sources
                .max_by_key(|it| (it.len(), Reverse(it.first())))?
                .first()
        } else {
            open.keys().next_back()
        }?;
        table.remove(owner, token).map(|worker| (worker, token))
    }

    fn table(&self) -> MutexGuard<'_, ConnectionTable> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One connection's entry in the table. Dropping the permit removes the entry.
pub(crate) struct ConnectionPermit {
    connections: Arc<Connections>,
    owner: Owner,
    has_large_buffers: bool,
    /// Never reused.
    pub token: Token,
    /// The attachment whose own socket the client came by. The client may open no other.
    pub only: Option<AttachmentId>,
}

impl ConnectionPermit {
    /// Whether the connection has been chosen to give way.
    pub fn is_evicted(&self) -> bool {
        let table = self.connections.table();
        !(table.owners.get(&self.owner)).is_some_and(|open| open.contains_key(&self.token))
    }

    /// Counts the connection as the attachment's, whose worker takes it over, and says whether it may
    /// have large buffers. For that, the attachment must be within its fair share.
    pub fn assign(&mut self, attachment: AttachmentId, worker: usize) -> bool {
        let mut table = self.connections.table();
        if table.remove(self.owner, self.token).is_none() {
            return false;
        }
        self.owner = Some(attachment);
        self.has_large_buffers = table.insert(self.owner, self.token, worker) <= FAIR_CONNECTIONS
            && table.large_count < MAX_LARGE_CONNECTIONS;
        table.large_count += usize::from(self.has_large_buffers);
        self.has_large_buffers
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut table = self.connections.table();
        table.remove(self.owner, self.token);
        table.large_count -= usize::from(self.has_large_buffers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_so_many_connections_have_large_buffers_however_many_attachments_there_are() {
        let connections = Arc::<Connections>::default();
        let open = |attachment| {
            let mut permit = connections.admit(0, Source::SharedSocket);
            permit.assign(AttachmentId(attachment), 0).then_some(permit)
        };
        let mut large: Vec<_> = (0..1000).filter_map(open).collect();
        assert_eq!(large.len(), MAX_LARGE_CONNECTIONS);
        large.pop();
        assert!(open(1000).is_some());
    }

    #[test]
    fn whoever_has_most_gives_way_and_a_guests_own_connections_never_do() {
        let connections = Arc::<Connections>::default();
        let mut open: Vec<_> = (0..FAIR_CONNECTIONS + 3)
            .map(|_| connections.admit(0, Source::SharedSocket))
            .collect();
        let (negotiating, attached) = open.split_at_mut(2);
        let within_share = attached
            .iter_mut()
            .map(|permit| permit.assign(AttachmentId(1), 0));
        assert_eq!(
            within_share.filter(|&is_within| is_within).count(),
            FAIR_CONNECTIONS
        );

        let evicted: Vec<_> = std::iter::from_fn(|| connections.evict(usize::MAX))
            .map(|(_, token)| token)
            .collect();
        assert_eq!(
            evicted,
            [
                attached[FAIR_CONNECTIONS].token,
                negotiating[0].token,
                negotiating[1].token
            ]
        );

        drop(open);
        assert_eq!(connections.count(), 0);
    }
}
