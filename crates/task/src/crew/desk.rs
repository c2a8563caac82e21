//! How a thread of the crew runs its errands.

use std::any::Any;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Waker;

use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use futures::channel::oneshot::{self, Canceled};
use futures::{FutureExt, StreamExt};
use rustc_hash::FxHashMap;
use stonework_mutant::mutant;

use super::{Board, Crew, Dispatcher};
use crate::{Context, Driver, Session, Task, first};

/// The board of its session, and what begins it.
pub(super) type Errand = (Arc<Board>, Box<dyn FnOnce(&Rc<Site>) + Send>);

/// One post of a crew, on the way to its thread.
pub struct Desk {
    crew: Arc<Crew>,
    post: usize,
    inbox: UnboundedReceiver<Vec<Errand>>,
}

impl Desk {
    pub(super) fn new(crew: Arc<Crew>, post: usize, inbox: UnboundedReceiver<Vec<Errand>>) -> Self {
        Self { crew, post, inbox }
    }

    /// Whether it is a keeper's, and its number among those or among the couriers.
    pub fn title(&self) -> (bool, usize) {
        let among_keepers = self.post.checked_sub(self.crew.staffing.couriers);
        (among_keepers.is_some(), among_keepers.unwrap_or(self.post))
    }

    /// Has a new driver run the errands, until the crew is dismissed. `waker` must cause a turn.
    pub fn open(mut self, driver: &Driver, waker: Waker) -> Task<()> {
        driver.connect(Dispatcher::new(self.crew, Some(self.post)), waker);
        let office = Rc::new(Office {
            context: driver.context().clone(),
            sites: RefCell::default(),
            values: Rc::default(),
        });
        driver.context().spawn(async move {
            while let Some(errands) = self.inbox.next().await {
                for (board, begin) in errands {
                    begin(&office.site(board));
                }
            }
        })
    }
}

struct Office {
    context: Context,
    /// By the addresses of their boards.
    sites: RefCell<FxHashMap<usize, Rc<Site>>>,
    values: Rc<Values>,
}

impl Office {
    fn site(self: &Rc<Self>, board: Arc<Board>) -> Rc<Site> {
        let (key, mut sites) = (Arc::as_ptr(&board).addr(), self.sites.borrow_mut());
        let site = sites.entry(key).or_insert_with(|| {
            let site = Rc::new(Site {
                session: Session::mirror(&self.context, board.clone()),
                of_thread: self.values.clone(),
                of_session: Values::default(),
            });
            self.context.spawn(self.clone().follow(key, board)).detach();
            site
        });
        site.session.catch_up();
        site.clone()
    }

    /// Keeps a mirror current. One without errands is dropped instead, so that no idle thread wakes for every commit.
    async fn follow(self: Rc<Self>, key: usize, board: Arc<Board>) {
        let site = self.sites.borrow()[&key].clone();
        loop {
            let changed = board.changed.next();
            if !mutant!(mirror_stays_behind) {
                site.session.catch_up();
            }
            if board.read().0.is_closed {
                break;
            }
            changed.await;
            if Rc::strong_count(&site) == 2 {
                break;
            }
        }
        self.sites.borrow_mut().remove(&key);
    }
}

/// At most one value of each type.
#[derive(Default)]
struct Values(RefCell<Vec<Box<dyn Any>>>);

impl Values {
    fn get<T: Clone + 'static>(&self, make: impl FnOnce() -> T) -> T {
        let found = (self.0.borrow().iter()).find_map(|it| it.downcast_ref().cloned());
        found.unwrap_or_else(|| {
            let made = make();
            self.0.borrow_mut().push(Box::new(made.clone()));
            made
        })
    }
}

/// What an errand finds on a thread of the crew.
pub struct Site {
    session: Session,
    of_thread: Rc<Values>,
    of_session: Values,
}

impl Site {
    /// The mirror of the sender's session. It must send no petition.
    pub fn session(&self) -> &Session {
        &self.session
    }

    /// The value of this type that all the errands on this thread share.
    pub fn of_thread<T: Clone + 'static>(&self, make: impl FnOnce() -> T) -> T {
        self.of_thread.get(make)
    }

    /// The same for the errands of this session. It may be dropped whenever they have all ended.
    pub fn of_session<T: Clone + 'static>(&self, make: impl FnOnce() -> T) -> T {
        self.of_session.get(make)
    }

    /// Runs the work until it ends, or nobody waits for it any more.
    fn spawn<T: 'static>(
        self: &Rc<Self>,
        work: impl Future<Output = T> + 'static,
        mut sender: oneshot::Sender<T>,
    ) {
        let (site, work) = (self.clone(), Box::pin(work));
        let task = async move {
            let cancelled = sender.cancellation().map(|()| None);
            if let Some(output) = first(cancelled, work.map(Some)).await {
                let dispatcher = site.session.context().0.dispatcher.get();
                (dispatcher.expect("its desk is open")).respond(move || drop(sender.send(output)));
            }
        };
        self.session.context().spawn(task).detach();
    }
}

pub(super) fn errand<T, F>(
    session: &Session,
    work: impl FnOnce(&Site) -> F + Send + 'static,
) -> (Errand, oneshot::Receiver<T>)
where
    T: Send + 'static,
    F: Future<Output = T> + 'static,
{
    let (sender, receiver) = oneshot::channel();
    let begin = move |site: &Rc<Site>| {
        if !sender.is_canceled() {
            site.spawn(work(site), sender);
        }
    };
    ((session.board(), Box::new(begin)), receiver)
}

/// A thread that has panicked takes those with it that wait for it, so that their process ends.
pub(super) async fn unless_dismissed<T>(crew: &Crew, outcome: Result<T, Canceled>) -> T {
    match outcome {
        Ok(output) => output,
        Err(_) if crew.is_dismissed.load(Ordering::SeqCst) => std::future::pending().await,
        Err(_) => panic!("a thread of the crew has failed"),
    }
}

type Call<S> = Box<dyn FnOnce(&S, &Rc<Site>) + Send>;

/// A value that lives on a keeper, until this is dropped.
pub struct Station<S> {
    crew: Arc<Crew>,
    /// Those who wait for the calls bound their number.
    calls: UnboundedSender<Call<S>>,
}

impl<S: 'static> Station<S> {
    pub(super) fn new(
        session: &Session,
        dispatcher: &Dispatcher,
        post: usize,
        make: impl FnOnce(&Site) -> S + Send + 'static,
    ) -> Self {
        let (calls, mut inbox) = mpsc::unbounded::<Call<S>>();
        let begin = move |site: &Rc<Site>| {
            let (context, site, value) = (site.session.context(), site.clone(), make(site));
            let serve = async move {
                while let Some(call) = inbox.next().await {
                    site.session.catch_up();
                    call(&value, &site);
                }
            };
            context.spawn(serve).detach();
        };
        dispatcher.send(post, (session.board(), Box::new(begin)));
        let crew = dispatcher.crew.clone();
        Self { crew, calls }
    }

    /// Runs an errand on the value. Calls begin in their order, and go on side by side.
    pub fn call<T, F, W>(&self, work: W) -> impl Future<Output = T> + use<S, T, F, W>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
        W: FnOnce(&S) -> F + Send + 'static,
    {
        let (crew, (sender, receiver)) = (self.crew.clone(), oneshot::channel());
        // If that fails, the sender is dropped.
        _ = (self.calls).unbounded_send(Box::new(|value, site| site.spawn(work(value), sender)));
        async move { unless_dismissed(&crew, receiver.await).await }
    }
}
