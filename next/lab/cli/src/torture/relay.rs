//! Partitions that need no privilege: every link to a server or the manager passes through a relay
//! that can hold it.
//!
//! A cut direction keeps its bytes until the cut heals, as TCP does, so old messages arrive late.
//! The links are encrypted, so the relay learns who is calling from the kernel, and only when a cut
//! makes it matter.

use std::collections::HashMap;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::thread::Builder;
use std::time::Instant;

use anyhow::{Context, Result};
use socket2::{Socket, Type};

const STACK_BYTES: usize = 256 << 10;
/// The relays listen above all of the nodes' ports. A port of the kernel's choosing could be one
/// that a node needs later.
const PORTS: Range<u16> = 29_000..32_000;

/// The sender and the receiver between which nothing gets through.
pub(crate) type Cut = (String, String);

/// The cuts in force, and which process plays which node.
#[derive(Default)]
pub(crate) struct Network {
    state: Mutex<State>,
    healed: Condvar,
    owners: Mutex<SocketOwners>,
}

#[derive(Default)]
struct State {
    cuts: Vec<Cut>,
    /// Whether the links that were held are broken, rather than let through, when the cuts heal.
    breaks: bool,
    pids: HashMap<String, u32>,
    held: u64,
}

struct Link {
    caller: TcpStream,
    callee: TcpStream,
    callee_name: String,
    caller_name: OnceLock<String>,
    accepted: Instant,
}

impl Network {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Says that the links which this process dials are those of `name`.
    pub(crate) fn register_process(&self, pid: u32, name: &str) {
        self.state().pids.insert(name.into(), pid);
    }

    pub(crate) fn cut(&self, cuts: &[Cut]) {
        self.state().cuts.extend_from_slice(cuts);
    }

    pub(crate) fn heal(&self, cuts: &[Cut], break_links: bool) {
        let mut state = self.state();
        for cut in cuts {
            if let Some(index) = state.cuts.iter().position(|other| other == cut) {
                state.cuts.swap_remove(index);
            }
        }
        state.breaks = break_links;
        self.healed.notify_all();
    }

    /// Returns how often a cut has held a link up, which shows that the partitions are real.
    pub(crate) fn held(&self) -> u64 {
        self.state().held
    }

    /// Relays to the node at `address` for as long as this process lives. Returns the address to
    /// dial instead.
    pub(crate) fn relay(self: &Arc<Self>, name: &str, address: SocketAddr) -> Result<SocketAddr> {
        let listener = PORTS
            .into_iter()
            .find_map(|port| TcpListener::bind((address.ip(), port)).ok());
        let listener = listener
            .with_context(|| format!("no port in {PORTS:?} is free on {}", address.ip()))?;
        let front = listener.local_addr()?;
        let network = self.clone();
        let name = name.to_owned();
        socket_file(front, ([0; 4], 0).into())
            .context("partitions need the kernel's tcp_diag, which `ss` uses")?;
        std::thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                // A connection that cannot be forwarded is closed, and its caller dials again.
                let _ = network.forward(caller, &name, address);
            }
        });
        Ok(front)
    }

    fn forward(
        self: &Arc<Self>,
        caller: TcpStream,
        name: &str,
        address: SocketAddr,
    ) -> io::Result<()> {
        let network = self.clone();
        let callee_name = name.to_owned();
        let connect = move || -> io::Result<()> {
            let callee = TcpStream::connect(address)?;
            caller.set_nodelay(true).and(callee.set_nodelay(true))?;
            let link = Link {
                caller,
                callee,
                callee_name,
                caller_name: OnceLock::new(),
                accepted: Instant::now(),
            };
            std::thread::scope(|scope| {
                Builder::new()
                    .stack_size(STACK_BYTES)
                    .spawn_scoped(scope, || network.copy(&link, false))?;
                network.copy(&link, true);
                Ok(())
            })
        };
        Builder::new()
            .stack_size(STACK_BYTES)
            .spawn(connect)
            .map(drop)
    }

    fn copy(&self, link: &Link, outward: bool) {
        let (mut from, mut to) = if outward {
            (&link.caller, &link.callee)
        } else {
            (&link.callee, &link.caller)
        };
        let mut buffer = vec![0; 64 << 10];
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            if !self.wait_while_cut(link, outward)
                || length == 0
                || to.write_all(&buffer[..length]).is_err()
            {
                let _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
                return;
            }
        }
    }

    /// Waits while this direction is cut, and tells whether the link survives.
    fn wait_while_cut(&self, link: &Link, outward: bool) -> bool {
        if self.state().cuts.is_empty() {
            return true;
        }
        let caller = link
            .caller_name
            .get_or_init(|| self.identify(link).unwrap_or_default())
            .clone();
        let direction = if outward {
            (caller, link.callee_name.clone())
        } else {
            (link.callee_name.clone(), caller)
        };
        let mut state = self.state();
        if !state.cuts.contains(&direction) {
            return true;
        }
        state.held += 1;
        let state = self
            .healed
            .wait_while(state, |state| state.cuts.contains(&direction));
        !state.expect("no holder of the lock panics").breaks
    }

    /// Returns the name of the node that dialled a link. Reading `/proc` is slow, and a cut makes
    /// hundreds of links ask at once, so one reading serves all that wait.
    fn identify(&self, link: &Link) -> Option<String> {
        let file = socket_file(
            link.caller.peer_addr().ok()?,
            link.caller.local_addr().ok()?,
        )?;
        let mut owners = self.owners.lock().expect("no holder of the lock panics");
        if owners.begun.is_none_or(|begun| begun <= link.accepted) {
            let pids = self.state().pids.clone();
            *owners = SocketOwners::take(&pids);
        }
        owners.owners.get(&file).cloned()
    }
}

/// The node that owned each open file, at one moment.
#[derive(Default)]
struct SocketOwners {
    begun: Option<Instant>,
    owners: HashMap<PathBuf, String>,
}

impl SocketOwners {
    fn take(pids: &HashMap<String, u32>) -> Self {
        let begun = Some(Instant::now());
        let mut owners = HashMap::new();
        for (name, pid) in pids {
            let files = fs::read_dir(format!("/proc/{pid}/fd"))
                .into_iter()
                .flatten()
                .flatten();
            owners.extend(
                files.filter_map(|file| Some((fs::read_link(file.path()).ok()?, name.clone()))),
            );
        }
        Self { begun, owners }
    }
}

/// Returns what `/proc` calls the TCP socket with these ends. Links wait for this, so it asks for
/// the one socket. To list all sockets of a busy machine takes seconds, which would be an
/// unintended partition. See sock_diag(7).
fn socket_file(local: SocketAddr, remote: SocketAddr) -> Option<PathBuf> {
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const INODE_AT: usize = 84;
    let (SocketAddr::V4(local), SocketAddr::V4(remote)) = (local, remote) else {
        return None;
    };
    let kind = SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    let flags = (libc::NLM_F_REQUEST as u16).to_ne_bytes();
    let header = [&72u32.to_ne_bytes()[..], &kind, &flags, &[0; 8]].concat();
    let any_state = [
        libc::AF_INET as u8,
        libc::IPPROTO_TCP as u8,
        0,
        0,
        !0,
        !0,
        !0,
        !0,
    ];
    let ports = [local.port().to_be_bytes(), remote.port().to_be_bytes()].concat();
    let addresses = [
        &local.ip().octets()[..],
        &[0; 12],
        &remote.ip().octets(),
        &[0; 12],
    ]
    .concat();
    let (any_interface, no_cookie) = ([0; 4], [!0; 8]);
    let mut kernel = Socket::new(
        libc::AF_NETLINK.into(),
        Type::DGRAM,
        Some(libc::NETLINK_SOCK_DIAG.into()),
    )
    .ok()?;
    kernel
        .send(
            &[
                &header[..],
                &any_state,
                &ports,
                &addresses,
                &any_interface,
                &no_cookie,
            ]
            .concat(),
        )
        .ok()?;
    let mut answer = [0; 512];
    let length = kernel.read(&mut answer).ok()?;
    let inode = answer[..length]
        .get(INODE_AT..)
        .filter(|_| answer[4..6] == kind)?
        .first_chunk()?;
    Some(format!("socket:[{}]", u32::from_ne_bytes(*inode)).into())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_one_way_cut_holds_bytes_until_it_heals() {
        let network = Arc::<Network>::default();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        network.register_process(std::process::id(), "client");
        let cuts = [("client".into(), "server".into())];
        network.cut(&cuts);
        let mut client = TcpStream::connect(
            network
                .relay("server", listener.local_addr().unwrap())
                .unwrap(),
        )
        .unwrap();
        let mut server = listener.accept().unwrap().0;
        let mut byte = [0];
        client.write_all(b"?").unwrap();
        server.write_all(b"!").unwrap();
        client.read_exact(&mut byte).unwrap();

        server
            .set_read_timeout(Some(Duration::from_millis(500)))
            .unwrap();
        assert!(server.read(&mut byte).is_err());
        network.heal(&cuts, false);
        server.set_read_timeout(None).unwrap();
        server.read_exact(&mut byte).unwrap();
        assert_eq!(&byte, b"?");
    }
}
