//! Accepts the manager's connections and makes their handshakes, on a thread of its own.
//!
//! After a failover or a power cut a whole fleet dials at once. Until its handshake ends, a server looks like any
//! host, and the loop's turns are at their longest just then. On the loop, the servers would wait for a minute.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::task::Waker;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use stonework_map::PublicKey;
use stonework_net::{Arrival, Event, Links};

use crate::idle_links::max_connections;

pub(crate) type Caller = (Arrival, PublicKey, SocketAddr);

#[derive(Default)]
struct Shared {
    /// The links that the loop has, and those that are on their way to it.
    kept: AtomicUsize,
    on_their_way: AtomicUsize,
    is_paused: AtomicBool,
    is_dismissed: AtomicBool,
}

/// The loop's end. Dropping it closes the port.
pub(crate) struct Acceptor {
    callers: Receiver<Caller>,
    shared: Arc<Shared>,
    interrupt: mio::Waker,
    thread: Option<JoinHandle<()>>,
}

impl Acceptor {
    /// `links` listens, in `poll`. `waker` is woken when there are callers.
    pub(crate) fn start(poll: mio::Poll, links: Links, waker: Waker) -> io::Result<Self> {
        let interrupt = mio::Waker::new(poll.registry(), mio::Token(0))?;
        let ((sender, callers), shared) = (mpsc::channel(), Arc::<Shared>::default());
        let own = shared.clone();
        let thread = thread::Builder::new()
            .name("acceptor".into())
            .spawn(move || {
                if let Err(error) = run(poll, links, &own, &sender, &waker) {
                    tracing::error!(%error, "the manager cannot wait for connections");
                }
            })?;
        Ok(Self {
            callers,
            shared,
            interrupt,
            thread: Some(thread),
        })
    }

    /// Callers soon pass over a manager whose handshake hangs, but wait for seconds for its answer. So one that does not
    /// lead makes no handshakes while it waits for its database.
    pub(crate) fn set_paused(&self, is_paused: bool) {
        self.shared.is_paused.store(is_paused, Ordering::Release);
        self.thread.iter().for_each(|it| it.thread().unpark());
    }

    /// The next link that has come up. `kept` is the number that the loop has.
    pub(crate) fn poll_caller(&self, kept: usize) -> io::Result<Option<Caller>> {
        let caller = match self.callers.try_recv() {
            Err(TryRecvError::Disconnected) => return Err(io::Error::other("a thread has ended")),
            caller => caller.ok(),
        };
        let taken = usize::from(caller.is_some());
        self.shared.kept.store(kept + taken, Ordering::Relaxed);
        self.shared.on_their_way.fetch_sub(taken, Ordering::Relaxed);
        Ok(caller)
    }
}

impl Drop for Acceptor {
    fn drop(&mut self) {
        self.shared.is_dismissed.store(true, Ordering::Release);
        self.set_paused(false);
        if self.interrupt.wake().is_ok() {
            drop(self.thread.take().map(JoinHandle::join));
        }
    }
}

fn run(
    mut poll: mio::Poll,
    mut links: Links,
    shared: &Shared,
    callers: &Sender<Caller>,
    waker: &Waker,
) -> io::Result<()> {
    let mut events = mio::Events::with_capacity(1024);
    while !shared.is_dismissed.load(Ordering::Acquire) {
        let timeout =
            (links.poll_timeout()).map(|due| due.saturating_duration_since(Instant::now()));
        match poll.poll(&mut events, timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => events
                .iter()
                .for_each(|event| _ = links.handle_event(event)),
        }

        while shared.is_paused.load(Ordering::Acquire) {
            thread::park();
        }
        let elsewhere = [&shared.on_their_way, &shared.kept].map(|it| it.load(Ordering::Relaxed));
        links.limit_links(max_connections().saturating_sub(elsewhere.iter().sum()));
        let (now, mut has_news) = (Instant::now(), false);
        while let Some(event) = links.poll_event(now) {
            if let Event::Up {
                link, key, address, ..
            } = event
                && let Some(arrival) = links.pass_on(link)
            {
                shared.on_their_way.fetch_add(1, Ordering::Relaxed);
                has_news |= callers.send((arrival, key, address)).is_ok();
            }
        }
        links.flush(Instant::now());
        if has_news {
            waker.wake_by_ref();
        }
    }
    Ok(())
}
