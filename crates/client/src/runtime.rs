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
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, Weak};
use std::task::{Wake, Waker};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stonework_map::ServerId;
use stonework_net::Links;
use stonework_volume::{Counters, Error, Reply, Request};

use crate::alarm::Alarm;
use crate::attachment::Attachment;
use crate::mailbox::Mailbox;
use crate::network::{Network, NetworkBuilder, RequestId};
use crate::uplink::{Helpers, Uplink};
use crate::wait_reporter::WaitReporter;

/// What one node's volumes may take for their caches and their unpacked writes.
const NODE_MEMORY_BYTES: usize = 256 << 20;
/// What a node keeps of the blocks that its clones inherit.
const NODE_IMAGE_BYTES: usize = 32 << 20;

/// How often to look for requests that hang.
const INSPECT_INTERVAL: Duration = Duration::from_millis(500);

const WAKER: mio::Token = mio::Token(0);

/// Names a node within its runtime.
type NodeId = usize;

pub(crate) type ReplyCallback = Box<dyn FnOnce(Result<Reply, Error>) + Send>;

pub(crate) enum RuntimeCommand {
    Add(Box<NetworkBuilder>, WaitReporter),
    Start(Attachment, Request, ReplyCallback),
    Avoid(BTreeSet<ServerId>),
    Count(Sender<Counters>),
    Turn,
    Remove,
}

/// One thread that does the I/O of any number of [`Node`](crate::Node)s, each with its own key and
/// connections.
///
/// A few more threads talk to the manager and seal segments for them, and a node has one of its own
/// while it has a volume open. All end with the last clone, node and volume.
#[derive(Clone)]
pub struct Runtime(Arc<Handle>);

struct Handle {
    /// Each volume bounds its requests in this queue. Every other command comes from a call of the
    /// program, or announces a message in a node's mailbox.
    commands: Sender<(NodeId, RuntimeCommand)>,
    alarm: WakeOnDrop,
    registry: mio::Registry,
    last_node: AtomicUsize,
    thread: ThreadId,
    helpers: Helpers,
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
struct WakeOnDrop(Arc<Alarm>);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        self.0.wake_by_ref();
    }
}

/// Asks for a turn of one node.
struct NodeWaker {
    runtime: Weak<Handle>,
    node: NodeId,
}

impl Wake for NodeWaker {
    fn wake(self: Arc<Self>) {
        if let Some(handle) = self.runtime.upgrade() {
            Runtime(handle).send_command(self.node, RuntimeCommand::Turn);
        }
    }
}

impl Runtime {
    /// Starts the threads.
    pub fn new() -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        let alarm = Arc::new(Alarm::new(poll.registry(), WAKER)?);
        let registry = poll.registry().try_clone()?;
        let (commands, inbox) = mpsc::channel();
        let helpers = Helpers::start()?;

        let own_alarm = alarm.clone();
        let run = move || {
            IS_IO_THREAD.set(true);
            let event_loop = EventLoop {
                poll,
                alarm: own_alarm,
                inbox,
                nodes: FxHashMap::default(),
                link_sets: FxHashMap::default(),
                timers: BTreeSet::new(),
                due: BTreeSet::new(),
            };
            event_loop.run();
        };
        let thread = thread::Builder::new()
            .name("stonework-io".into())
            .spawn(run)?;

        Ok(Self(Arc::new(Handle {
            commands,
            alarm: WakeOnDrop(alarm),
            registry,
            last_node: AtomicUsize::new(0),
            thread: thread.thread().id(),
            helpers,
        })))
    }

    pub(crate) fn add(&self, uplink: Uplink) -> io::Result<NodeHandle> {
        let node = self.0.last_node.fetch_add(1, Ordering::Relaxed);
        let runtime = Arc::downgrade(&self.0);
        let waker = Waker::from(Arc::new(NodeWaker { runtime, node }));
        uplink.images().set_limit(NODE_IMAGE_BYTES);
        let builder = NetworkBuilder::new(&self.0.registry, &uplink, waker, NODE_MEMORY_BYTES)?;
        let mailbox = builder.mailbox();
        self.send_command(
            node,
            RuntimeCommand::Add(builder.into(), WaitReporter::new(&uplink)),
        );
        Ok(NodeHandle {
            runtime: self.clone(),
            id: node,
            uplink,
            mailbox,
        })
    }

    /// If the thread has ended the command is dropped, and whoever waits for its result notices.
    fn send_command(&self, node: NodeId, command: RuntimeCommand) {
        let sent = self.0.commands.send((node, command));
        if sent.is_ok() && !self.is_current() {
            self.0.alarm.0.wake_by_ref();
        }
    }

    /// Whether the caller runs on the I/O thread, which must never wait.
    fn is_current(&self) -> bool {
        thread::current().id() == self.0.thread
    }

    pub(crate) fn helpers(&self) -> &Helpers {
        &self.0.helpers
    }
}

/// A node as the program's threads see it. The node and all its volumes share the handle, and the
/// runtime removes the node when the handle is dropped.
pub(crate) struct NodeHandle {
    runtime: Runtime,
    id: NodeId,
    pub uplink: Uplink,
    pub mailbox: Mailbox,
}

impl NodeHandle {
    pub fn send_command(&self, command: RuntimeCommand) {
        self.runtime.send_command(self.id, command);
    }

    pub fn on_io_thread(&self) -> bool {
        self.runtime.is_current()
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
    link_sets: [usize; 2],
    wait_reporter: WaitReporter,
    requests: FxHashMap<RequestId, WaitingRequest>,
    /// When to look for requests that hang, while there are any requests.
    inspect_at: Option<Instant>,
    timer: Option<Instant>,
}

struct WaitingRequest {
    done: ReplyCallback,
    /// How many inspections have found it waiting.
    inspections: u32,
}

impl HostedNode {
    /// Reports the longest wait.
    fn inspect_requests(&mut self) {
        if self.requests.is_empty() {
            self.inspect_at = None;
            return;
        }
        let now = Instant::now();
        if *self.inspect_at.get_or_insert(now + INSPECT_INTERVAL) > now {
            return;
        }
        self.inspect_at = Some(now + INSPECT_INTERVAL);

        for id in self.network.rate_limited() {
            self.requests.entry(id).and_modify(|it| it.inspections = 0);
        }
        // A request's first inspection may have come at once, and so does not count.
        let mut inspections = 0;
        for waiting in self.requests.values_mut() {
            inspections = inspections.max(waiting.inspections);
            waiting.inspections = waiting.inspections.saturating_add(1);
        }
        self.wait_reporter
            .handle_wait(INSPECT_INTERVAL * inspections, now);
    }
}

struct EventLoop {
    poll: mio::Poll,
    alarm: Arc<Alarm>,
    inbox: Receiver<(NodeId, RuntimeCommand)>,
    nodes: FxHashMap<NodeId, HostedNode>,
    /// The node of each set of links.
    link_sets: FxHashMap<usize, NodeId>,
    timers: BTreeSet<(Instant, NodeId)>,
    /// The nodes that get the next turn. The others cost nothing.
    due: BTreeSet<NodeId>,
}

impl EventLoop {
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
            let timeout = next.map(|due| due.saturating_duration_since(now));
            if let Err(error) = crate::poll(&mut self.poll, &mut events, timeout) {
                return tracing::error!("cannot wait for the network: {error}");
            }

            for event in &events {
                if let Some(set) = Links::set_number_of(event.token())
                    && let Some(&node) = self.link_sets.get(&set)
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
        self.alarm.acknowledge();
        loop {
            match self.inbox.try_recv() {
                Ok((node, command)) => self.execute(node, command),
                Err(error) => return error == TryRecvError::Empty,
            }
        }
    }

    fn execute(&mut self, node: NodeId, command: RuntimeCommand) {
        self.due.insert(node);
        match (command, self.nodes.get_mut(&node)) {
            (RuntimeCommand::Add(builder, wait_reporter), _) => {
                let link_sets = builder.set_numbers();
                self.link_sets.extend(link_sets.map(|set| (set, node)));
                let hosted = HostedNode {
                    network: builder.build(),
                    link_sets,
                    wait_reporter,
                    requests: FxHashMap::default(),
                    inspect_at: None,
                    timer: None,
                };
                self.nodes.insert(node, hosted);
            }
            (RuntimeCommand::Start(attachment, request, done), Some(hosted)) => {
                let id = hosted.network.start(&attachment, request);
                let inspections = 0;
                hosted
                    .requests
                    .insert(id, WaitingRequest { done, inspections });
            }
            (RuntimeCommand::Avoid(servers), Some(hosted)) => hosted.network.avoid(servers),
            (RuntimeCommand::Count(sender), Some(hosted)) => {
                let _ = sender.send(hosted.network.counters());
            }
            (RuntimeCommand::Remove, Some(_)) => self.remove(node),
            (RuntimeCommand::Turn, _) | (_, None) => {}
        }
    }

    /// The node's volumes have ended, though one that was closed on this thread may be amid its release.
    fn remove(&mut self, node: NodeId) {
        self.turn(node);
        let hosted = self.nodes.remove(&node).expect("a node is removed once");
        for set in hosted.link_sets {
            self.link_sets.remove(&set);
        }
        if let Some(timer) = hosted.timer {
            self.timers.remove(&(timer, node));
        }
        for waiting in hosted.requests.into_values() {
            (waiting.done)(Err(Error::Closed));
        }
    }

    fn turn(&mut self, node: NodeId) {
        let Some(hosted) = self.nodes.get_mut(&node) else {
            return;
        };
        hosted.network.turn();
        while let Some((request, result)) = hosted.network.poll_result() {
            let waiting = hosted.requests.remove(&request);
            (waiting.expect("a request ends exactly once").done)(result);
        }
        hosted.inspect_requests();

        let timer = (hosted.network.poll_timeout())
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
