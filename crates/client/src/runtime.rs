//! The thread that does the library's I/O.
//!
//! **Problem.** A program may act as thousands of nodes, each with its own key and links, and call
//! them from any thread. A thread for each node would not scale.
//!
//! **Rule.** One thread owns every node's [`Network`], and other threads send it commands. In each
//! turn it serves only the nodes that have a command, an event on a socket or a timer that is due.
//!
//! **Invariant.** The thread waits for nothing but its poll. Calls on the manager, which block, are
//! made on other threads.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Wake, Waker};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stonework_map::{NodeKey, ServerId, VolumeId};
use stonework_net::Links;

use crate::disk::{Attachment, Counters, Error, Event, Reply, Request, RequestId};
use crate::grant_refresher::{GrantRefresher, ManagedAttachment, ManagerConnection, NodeId};
use crate::network::Network;
use crate::reporter::{AccusationSender, Reporter};
use crate::wait_reporter::{WaitReporter, WaitSender};

const INSPECT_INTERVAL: Duration = Duration::from_millis(500);

const WAKER: mio::Token = mio::Token(0);

pub(crate) type ReplyCallback = Box<dyn FnOnce(Result<Reply, Error>) + Send>;

pub(crate) enum RuntimeCommand {
    Open(Attachment),
    Start(Attachment, Request, ReplyCallback),
    Avoid(BTreeSet<ServerId>),
    Count(Sender<Counters>),
    Turn,
    Remove,
}

/// One thread that does the I/O of any number of [`Node`](crate::Node)s, each with its own key and
/// connections.
///
/// Three more threads, nearly always asleep, talk to the manager for them. All end with the last
/// clone, node and volume.
#[derive(Clone)]
pub struct Runtime(Arc<Handle>);

struct Handle {
    /// Each volume bounds its requests in this queue. Every other command comes from a call of the
    /// program, or announces a message in a node's mailbox.
    commands: Sender<(NodeId, RuntimeCommand)>,
    waker: WakeOnDrop,
    registry: mio::Registry,
    new_nodes: Sender<(Network, Arc<WaitReporter>)>,
    thread: ThreadId,
    accusation_sender: AccusationSender,
    grant_refresher: GrantRefresher,
    wait_sender: WaitSender,
}

thread_local! {
    static IS_IO_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Whether this is the I/O thread of some runtime. Two of those that waited for room in each
/// other's volumes would wait for ever.
pub(crate) fn on_any_io_thread() -> bool {
    IS_IO_THREAD.get()
}

/// Dropped after the sender of commands, so that the thread wakes to find that no more will come.
struct WakeOnDrop(Arc<mio::Waker>);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        let _ = self.0.wake();
    }
}

/// Asks for a turn of one node, whose id is known only after the waker has been made.
struct NodeWaker {
    runtime: Weak<Handle>,
    node: OnceLock<NodeId>,
}

impl Wake for NodeWaker {
    fn wake(self: Arc<Self>) {
        if let Some(handle) = self.runtime.upgrade()
            && let Some(&node) = self.node.get()
        {
            Runtime(handle).send_command(node, RuntimeCommand::Turn);
        }
    }
}

impl Runtime {
    /// Starts the threads.
    pub fn new() -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        let waker = Arc::new(mio::Waker::new(poll.registry(), WAKER)?);
        let registry = poll.registry().try_clone()?;
        let (commands, inbox) = mpsc::channel();
        let (new_nodes, arrivals) = mpsc::channel();
        let accusation_sender = AccusationSender::start()?;
        let grant_refresher = GrantRefresher::start()?;
        let wait_sender = WaitSender::start()?;

        let driver = Driver {
            poll,
            _waker: waker.clone(),
            inbox,
            arrivals,
            grant_refresher: grant_refresher.clone(),
            nodes: FxHashMap::default(),
            timers: BTreeSet::new(),
            due: BTreeSet::new(),
        };
        let thread = thread::Builder::new()
            .name("stonework-io".into())
            .spawn(|| {
                IS_IO_THREAD.set(true);
                driver.run()
            })?
            .thread()
            .id();

        Ok(Self(Arc::new(Handle {
            commands,
            waker: WakeOnDrop(waker),
            registry,
            new_nodes,
            thread,
            accusation_sender,
            grant_refresher,
            wait_sender,
        })))
    }

    pub(crate) fn add(
        &self,
        key: &NodeKey,
        reporter: Reporter,
        connection: Arc<ManagerConnection>,
    ) -> io::Result<NodeHandle> {
        let waker = Arc::new(NodeWaker {
            runtime: Arc::downgrade(&self.0),
            node: OnceLock::new(),
        });
        let network = Network::new(&self.0.registry, key, reporter, Waker::from(waker.clone()))?;
        let node = *waker.node.get_or_init(|| network.link_set_number());
        self.0
            .new_nodes
            .send((network, self.0.wait_sender.reporter(connection)))
            .map_err(|_| io::Error::other("the runtime's thread has ended"))?;
        Ok(NodeHandle {
            runtime: self.clone(),
            id: node,
        })
    }

    /// If the thread has ended the command is dropped, and whoever waits for its result notices.
    fn send_command(&self, node: NodeId, command: RuntimeCommand) {
        let sent = self.0.commands.send((node, command));
        if sent.is_ok() && !self.is_current() {
            let _ = self.0.waker.0.wake();
        }
    }

    /// Whether the caller runs on the I/O thread, which must never wait.
    fn is_current(&self) -> bool {
        thread::current().id() == self.0.thread
    }

    pub(crate) fn accusation_sender(&self) -> &AccusationSender {
        &self.0.accusation_sender
    }
}

/// A node as the program's threads see it. The node and all its volumes share the handle, and the
/// runtime removes the node when the handle is dropped.
pub(crate) struct NodeHandle {
    runtime: Runtime,
    id: NodeId,
}

impl NodeHandle {
    pub fn send_command(&self, command: RuntimeCommand) {
        self.runtime.send_command(self.id, command);
    }

    pub fn on_io_thread(&self) -> bool {
        self.runtime.is_current()
    }

    pub fn keep_renewed(&self, managed: &Arc<ManagedAttachment>) {
        self.runtime.0.grant_refresher.add(self.id, managed);
    }
}

impl Drop for NodeHandle {
    fn drop(&mut self) {
        self.send_command(RuntimeCommand::Remove);
    }
}

/// A node as the I/O thread sees it.
struct HostedNode {
    network: Network,
    wait_reporter: Arc<WaitReporter>,
    requests: FxHashMap<RequestId, WaitingRequest>,
    /// When to look for requests that are overdue, while there are any requests.
    inspect_at: Option<Instant>,
    timer: Option<Instant>,
}

struct WaitingRequest {
    done: ReplyCallback,
    volume: VolumeId,
    /// How many inspections have found it waiting.
    inspections: u32,
}

impl HostedNode {
    /// The volumes whose requests have waited so long that their records may be out of date. A
    /// server would say so, but every server that the records name may have gone. The longest wait
    /// is reported.
    fn overdue_volumes(&mut self) -> BTreeSet<VolumeId> {
        let mut overdue = BTreeSet::new();
        if self.requests.is_empty() {
            self.inspect_at = None;
            return overdue;
        }
        let now = Instant::now();
        let inspect_at = *self.inspect_at.get_or_insert(now + INSPECT_INTERVAL);
        if inspect_at <= now {
            self.inspect_at = Some(now + INSPECT_INTERVAL);
            for waiting in self.requests.values_mut() {
                waiting.inspections = waiting.inspections.saturating_add(1);
                // The intervals double, so that an outage of servers does not flood the manager.
                if waiting.inspections > 1 && waiting.inspections.is_power_of_two() {
                    overdue.insert(waiting.volume);
                }
            }

            // The first inspection may have come at once.
            let inspections = self.requests.values().map(|it| it.inspections - 1).max();
            let wait = INSPECT_INTERVAL * inspections.unwrap_or(0);
            self.wait_reporter.handle_wait(wait, now);
        }
        overdue
    }
}

struct Driver {
    poll: mio::Poll,
    /// Keeps the waker open. If it were closed, the poll would lose its last wake-up.
    _waker: Arc<mio::Waker>,
    inbox: Receiver<(NodeId, RuntimeCommand)>,
    arrivals: Receiver<(Network, Arc<WaitReporter>)>,
    grant_refresher: GrantRefresher,
    nodes: FxHashMap<NodeId, HostedNode>,
    timers: BTreeSet<(Instant, NodeId)>,
    /// The nodes that get the next turn. The others cost nothing.
    due: BTreeSet<NodeId>,
}

impl Driver {
    fn run(mut self) {
        let mut events = mio::Events::with_capacity(1024);
        loop {
            let has_senders = self.handle_commands();
            if !has_senders {
                return;
            }

            let now = Instant::now();
            let next = if self.due.is_empty() {
                self.timers.first().map(|&(due, _)| due)
            } else {
                Some(now)
            };
            match self.poll.poll(
                &mut events,
                next.map(|due| due.saturating_duration_since(now)),
            ) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    return tracing::error!("cannot wait for the network: {error}");
                }
                _ => {}
            }

            for event in &events {
                if let Some(node) = Links::set_number_of(event.token())
                    && let Some(hosted) = self.nodes.get_mut(&node)
                {
                    hosted.network.handle_event(event);
                    self.due.insert(node);
                }
            }
            self.due.extend(
                self.timers
                    .range(..=(Instant::now(), NodeId::MAX))
                    .map(|&(_, node)| node),
            );

            self.handle_commands();
            for node in std::mem::take(&mut self.due) {
                self.turn(node);
            }
        }
    }

    /// Executes the queued commands. Returns false once every sender has been dropped.
    fn handle_commands(&mut self) -> bool {
        loop {
            match self.inbox.try_recv() {
                Ok((node, command)) => self.execute(node, command),
                Err(error) => return error == TryRecvError::Empty,
            }
        }
    }

    fn execute(&mut self, node: NodeId, command: RuntimeCommand) {
        // A new node is sent before its first command, so it is among the arrivals by now.
        if !self.nodes.contains_key(&node) {
            let hosted = |network, wait_reporter| HostedNode {
                network,
                wait_reporter,
                requests: FxHashMap::default(),
                inspect_at: None,
                timer: None,
            };
            self.nodes.extend(
                self.arrivals
                    .try_iter()
                    .map(|(network, waits)| (network.link_set_number(), hosted(network, waits))),
            );
        }
        let Some(hosted) = self.nodes.get_mut(&node) else {
            return;
        };
        self.due.insert(node);

        match command {
            RuntimeCommand::Open(attachment) => hosted.network.open(&attachment),
            RuntimeCommand::Start(attachment, request, done) => {
                let id = hosted
                    .network
                    .start(&attachment, request, hosted.network.clock());
                hosted.requests.insert(
                    id,
                    WaitingRequest {
                        done,
                        volume: attachment.volume(),
                        inspections: 0,
                    },
                );
            }
            RuntimeCommand::Avoid(servers) => hosted.network.avoid(servers),
            RuntimeCommand::Count(sender) => drop(sender.send(hosted.network.counters())),
            RuntimeCommand::Turn => {}
            RuntimeCommand::Remove => {
                // The node's volumes have ended, and this turn tells their callers so.
                self.turn(node);
                if let Some(HostedNode {
                    timer: Some(timer), ..
                }) = self.nodes.remove(&node)
                {
                    self.timers.remove(&(timer, node));
                }
            }
        }
    }

    fn turn(&mut self, node: NodeId) {
        let Some(hosted) = self.nodes.get_mut(&node) else {
            return;
        };
        hosted.network.turn();

        let mut to_renew: Vec<VolumeId> = Vec::new();
        while let Some(event) = hosted.network.poll_event() {
            match event {
                Event::Ended(request, result) => {
                    let waiting = hosted.requests.remove(&request);
                    (waiting.expect("a request ends exactly once").done)(result);
                }
                Event::Revoked(volume)
                | Event::GenerationClosed(volume)
                | Event::GenerationExhausted(volume) => to_renew.push(volume),
                Event::WaitsForRoom(_)
                | Event::Ready(_)
                | Event::Closed(..)
                | Event::Accused(_) => {}
            }
        }
        to_renew
            .into_iter()
            .chain(hosted.overdue_volumes())
            .for_each(|volume| self.grant_refresher.hurry(node, volume));

        let timer = hosted
            .network
            .poll_timeout()
            .into_iter()
            .chain(hosted.inspect_at)
            .min();
        if timer != hosted.timer {
            if let Some(old) = hosted.timer {
                self.timers.remove(&(old, node));
            }
            hosted.timer = timer;
            self.timers.extend(timer.map(|due| (due, node)));
        }
    }
}
