//! Reading catalogs from the members that keep them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, WeakShared};
use stonework_map::{
    CatalogChange, CatalogRoot, Certificate, Digest, GroupId, Line, Misbehaviour, SegmentId,
    ServerId, VotedCatalog,
};
use stonework_task::{Session, Unavailable};
use stonework_wire::{Body, Priority, Reply};

use crate::{Node, NodeCache, Nodes};

/// Another member is asked after this long. Each further one is given twice as long as the last.
const FIRST_PATIENCE: Duration = Duration::from_millis(2);
const LONGEST_PATIENCE: Duration = Duration::from_millis(100);

/// How long a fetch goes on once every member has been asked.
const TIMEOUT: Duration = Duration::from_secs(3);

type Fetch = LocalBoxFuture<'static, Result<Rc<Node>, Unavailable>>;

struct State {
    session: Session,
    cache: NodeCache,
    /// The server that this process is, which it does not ask.
    own: Option<ServerId>,
    /// Whom to ask first: the place in its group of the member that gave the last node.
    favourite: Cell<usize>,
    fetches: RefCell<BTreeMap<Digest, WeakShared<Fetch>>>,
}

/// A client's way to one volume's catalogs. Cheap to clone.
#[derive(Clone)]
pub struct Catalogs(Rc<State>);

impl Catalogs {
    /// Fetches nodes from the members of the session's groups.
    pub fn new(session: &Session, cache: &NodeCache) -> Self {
        Self::of_peers(session, cache, None)
    }

    /// The same for a process that may itself be one of the members.
    pub fn of_peers(session: &Session, cache: &NodeCache, own: Option<ServerId>) -> Self {
        Self(Rc::new(State {
            session: session.clone(),
            cache: cache.clone(),
            own,
            favourite: Cell::new(session.context().random::<u16>().into()),
            fetches: RefCell::default(),
        }))
    }

    /// The segment's line in the catalog with this root, which is on the segment's group.
    pub async fn find(
        &self,
        root: CatalogRoot,
        segment: SegmentId,
    ) -> Result<Option<Line>, Unavailable> {
        crate::find(&OnGroup(self, segment.group), root, segment).await
    }

    /// The next few lines above `after`, in order. There are none only at the end.
    pub async fn lines(
        &self,
        group: GroupId,
        root: CatalogRoot,
        after: Option<SegmentId>,
    ) -> Result<Vec<Line>, Unavailable> {
        crate::lines(&OnGroup(self, group), root, after).await
    }

    /// The first so many segments, up to this mark, whose lines differ between two catalogs.
    pub async fn changed(
        &self,
        group: GroupId,
        roots: [CatalogRoot; 2],
        through: stonework_map::Mark,
        max_segments: usize,
    ) -> Result<Vec<SegmentId>, Unavailable> {
        let nodes = OnGroup(self, group);
        let (mut diff, mut changed) = (crate::Diff::new(&nodes, roots).await?, Vec::new());
        while changed.len() < max_segments
            && let Some(segment) = diff.next().await?.filter(|it| it.mark <= through)
        {
            changed.push(segment);
        }
        Ok(changed)
    }

    /// Asks the group's members to apply the change, until n − f have voted alike. `certificates` has
    /// one for each addition.
    ///
    /// A member keeps only the first change that it is asked for, until the volume has another commit
    /// or generation. So the caller may repeat a change, but never replace it.
    pub async fn amend(
        &self,
        change: &CatalogChange,
        certificates: &[Certificate],
    ) -> VotedCatalog {
        crate::amend::amend(&self.0.session, change, certificates).await
    }

    /// Puts the nodes that the change will make of this catalog into the cache, so that they need not be fetched.
    /// It gives up at the first node of the base that is not there. A node is named by its hash, so no harm is done if
    /// the change never lands.
    pub fn foresee(&self, base: CatalogRoot, change: &CatalogChange) {
        let _ = crate::apply(&self.0.cache, base, change).now_or_never();
    }

    /// One node of a catalog on this group. All who want it at the same time share one fetch.
    pub async fn node(&self, group: GroupId, name: Digest) -> Result<Rc<Node>, Unavailable> {
        if let Some(node) = self.0.cache.get(name) {
            return Ok(node);
        }

        let begun = (self.0.fetches.borrow().get(&name)).and_then(WeakShared::upgrade);
        let fetch = begun.unwrap_or_else(|| {
            let (this, listing) = (self.clone(), Listing(Rc::downgrade(&self.0), name));
            let fetch = async move {
                let _listing = listing;
                this.fetch(group, name).await
            };
            let fetch = fetch.boxed_local().shared();
            let weak = fetch.downgrade().expect("the fetch has not ended");
            self.0.fetches.borrow_mut().insert(name, weak);
            fetch
        });
        fetch.await
    }

    /// Asks one member, and one more whenever one is late, refuses or lies.
    async fn fetch(&self, group: GroupId, name: Digest) -> Result<Rc<Node>, Unavailable> {
        let (session, context) = (&self.0.session, self.0.session.context());
        let sources = self.sources(group);
        let mut round = session.round(Priority::Guest);
        let mut has_failed: Vec<bool> = Vec::new();
        let mut patience = FIRST_PATIENCE;
        let mut due = context.now();

        while has_failed.len() < sources.len() || has_failed.contains(&false) {
            if context.now() >= due && has_failed.len() == sources.len() {
                // A correct server that answers others will answer this too, however long its queue.
                let open = (sources.iter().zip(&has_failed))
                    .filter(|&(&(_, server), &failed)| !failed && context.is_answering(server));
                let credentials = session.credentials();
                if open.count() <= credentials.group(group).map_or(0, |it| it.code.faults()) {
                    return Err(Unavailable);
                }
                due = context.now() + TIMEOUT;
            } else if context.now() >= due {
                let (_, server) = sources[has_failed.len()];
                round.send(server, Body::GetNode { group, node: name }, Bytes::new());
                has_failed.push(false);
                let is_last = has_failed.len() == sources.len();
                due = context.now() + if is_last { TIMEOUT } else { patience };
                patience = (patience * 2).min(LONGEST_PATIENCE);
            }

            let Some(answer) = context.timeout(due - context.now(), round.next()).await else {
                continue;
            };
            match answer.result {
                Ok(Reply::Node) if let Some(node) = Node::check(name, &answer.payload) => {
                    self.0.favourite.set(sources[answer.index].0);
                    return Ok(self.0.cache.insert(name, node));
                }
                Ok(Reply::Node) => context.accuse(answer.server, Misbehaviour::FalseFragment),
                Ok(_) => context.accuse(answer.server, Misbehaviour::Malformed),
                Err(_) => {}
            }
            let is_news = !std::mem::replace(&mut has_failed[answer.index], true);
            if is_news && has_failed.len() < sources.len() {
                due = context.now();
            }
        }
        Err(Unavailable)
    }

    /// The servers that keep the group's catalogs, with their places, in the order in which to ask.
    fn sources(&self, group: GroupId) -> Vec<(usize, ServerId)> {
        let credentials = self.0.session.credentials();
        let seats = credentials.group(group).into_iter();
        let servers = seats.flat_map(|group| group.sources().map(|(_, seat)| seat.endpoint.server));
        let mut sources: Vec<_> = servers.enumerate().collect();

        let first = self.0.favourite.get().checked_rem(sources.len());
        sources.rotate_left(first.unwrap_or(0));
        sources.retain(|&(_, server)| Some(server) != self.0.own);
        sources.sort_by_key(|&(_, server)| self.0.session.context().is_down(server));
        sources
    }
}

/// Takes a fetch off the list when it ends or nobody waits for it any more.
struct Listing(Weak<State>, Digest);

impl Drop for Listing {
    fn drop(&mut self) {
        if let Some(state) = self.0.upgrade() {
            state.fetches.borrow_mut().remove(&self.1);
        }
    }
}

struct OnGroup<'a>(&'a Catalogs, GroupId);

impl Nodes for OnGroup<'_> {
    fn load(&self, name: Digest) -> impl Future<Output = Result<Rc<Node>, Unavailable>> {
        self.0.node(self.1, name)
    }
}
