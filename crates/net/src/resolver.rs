//! Looks up host names without blocking the event loop.
//!
//! A name's first lookup blocks, and may take many seconds. So each lookup runs on a short-lived
//! thread of its own, where one slow name holds up no other, and wakes the poll through a pipe.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};

use mio::unix::pipe;
use mio::{Interest, Registry, Token};

use crate::link_table::LinkId;
use crate::names;

const MAX_LOOKUPS: usize = 64;

type Resolved = (LinkId, io::Result<SocketAddr>);

pub(crate) struct Resolver {
    wake_receiver: pipe::Receiver,
    wake_sender: Arc<pipe::Sender>,
    sender: mpsc::Sender<Resolved>,
    resolved: mpsc::Receiver<Resolved>,
    running: usize,
}

impl Resolver {
    pub(crate) fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let (wake_sender, mut wake_receiver) = pipe::new()?;
        registry.register(&mut wake_receiver, token, Interest::READABLE)?;
        let (sender, resolved) = mpsc::channel();
        Ok(Self {
            wake_receiver,
            wake_sender: Arc::new(wake_sender),
            sender,
            resolved,
            running: 0,
        })
    }

    /// Starts a lookup for `link`. Successive attempts rotate through the name's addresses.
    pub(crate) fn look_up(&mut self, link: LinkId, name: &str, attempt: usize) -> io::Result<()> {
        if self.running >= MAX_LOOKUPS {
            return Err(io::Error::other(
                "too many names are being looked up; check the name server",
            ));
        }

        let name = name.to_owned();
        let wake_sender = self.wake_sender.clone();
        let sender = self.sender.clone();
        std::thread::Builder::new()
            .name("lookup".into())
            .spawn(move || {
                let address = names::look_up(&name).map(|mut addresses| {
                    addresses.sort_by_key(SocketAddr::is_ipv6);
                    addresses[attempt % addresses.len()]
                });
                if sender.send((link, address)).is_ok() {
                    let _ = (&*wake_sender).write(&[0]);
                }
            })?;
        self.running += 1;
        Ok(())
    }

    /// The lookups that have ended since the last call.
    pub(crate) fn take_resolved(&mut self) -> Vec<Resolved> {
        while self
            .wake_receiver
            .read(&mut [0; 64])
            .is_ok_and(|read| read > 0)
        {}
        let resolved: Vec<Resolved> = self.resolved.try_iter().collect();
        self.running -= resolved.len();
        resolved
    }
}
