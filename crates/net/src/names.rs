//! The last addresses that each host name has had.
//!
//! The system's resolver blocks for five seconds or more when one name server is dead, which is longer than
//! most callers can wait. So only a name's first lookup is waited for. Later ones run on a thread of their own,
//! and a caller that gets no prompt answer takes the last good one. An outdated address costs only a failed
//! attempt, since a peer must show its key.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use crate::socket;

/// How long after its start a lookup is waited for, if the name has had addresses before.
const PATIENCE: Duration = Duration::from_millis(50);

/// Addresses are not looked up again for this long.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// A lying server can give any number of names. Beyond so many, the longest unused is forgotten.
const MAX_NAMES: usize = 4096;

static NAMES: Names = Names::new(|name| Ok(name.to_socket_addrs()?.collect()));

/// The addresses of `host:port`, of which there is at least one. It blocks only until the name has had some.
pub fn look_up(name: &str) -> io::Result<Vec<SocketAddr>> {
    match name.parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => NAMES.look_up(name),
    }
}

/// Begins the first lookup of a name that may later be needed in a hurry.
pub fn look_ahead(name: &str) {
    drop(NAMES.refresh(name));
}

struct Names {
    resolve: fn(&str) -> io::Result<Vec<SocketAddr>>,
    entries: Mutex<BTreeMap<String, Entry>>,
    resolved: Condvar,
}

struct Entry {
    /// An error only while no lookup has succeeded.
    addresses: Result<Vec<SocketAddr>, String>,
    /// When the last lookup began.
    asked_at: Instant,
    is_running: bool,
}

impl Names {
    const fn new(resolve: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self {
            resolve,
            entries: Mutex::new(BTreeMap::new()),
            resolved: Condvar::new(),
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Entry>> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn look_up(&'static self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let mut entries = self.refresh(name)?;
        while let Some(entry) = entries.get(name) {
            let left = match entry.addresses {
                Ok(_) => PATIENCE.saturating_sub(entry.asked_at.elapsed()),
                Err(_) => Duration::MAX,
            };
            if !entry.is_running || left.is_zero() {
                return entry.addresses.clone().map_err(io::Error::other);
            }
            let woken = self.resolved.wait_timeout(entries, left);
            entries = woken.unwrap_or_else(PoisonError::into_inner).0;
        }
        Err(socket::no_address(name))
    }

    /// Begins a lookup, unless one is running or the addresses are fresh.
    fn refresh(
        &'static self,
        name: &str,
    ) -> io::Result<MutexGuard<'static, BTreeMap<String, Entry>>> {
        let mut entries = self.lock();
        let is_served =
            |it: &Entry| it.is_running || it.addresses.is_ok() && it.asked_at.elapsed() < FRESH_FOR;
        if entries.get(name).is_some_and(is_served) {
            return Ok(entries);
        }

        let owned = name.to_owned();
        (std::thread::Builder::new().name("lookup".into())).spawn(move || self.run(&owned))?;
        let entry = Entry {
            addresses: (entries.remove(name)).map_or(Err(String::new()), |it| it.addresses),
            asked_at: Instant::now(),
            is_running: true,
        };
        if entries.len() >= MAX_NAMES
            && let Some((oldest, _)) = entries.iter().min_by_key(|(_, it)| it.asked_at)
        {
            let oldest = oldest.clone();
            entries.remove(&oldest);
        }
        entries.insert(name.into(), entry);
        Ok(entries)
    }

    fn run(&self, name: &str) {
        let found = match (self.resolve)(name) {
            Ok(addresses) if addresses.is_empty() => Err(socket::no_address(name)),
            found => found,
        };
        if let Some(entry) = self.lock().get_mut(name) {
            entry.is_running = false;
            if found.is_ok() || entry.addresses.is_err() {
                entry.addresses = found.map_err(|error| error.to_string());
            }
        }
        self.resolved.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering};

    use super::*;

    #[test]
    fn a_name_keeps_its_addresses_while_lookups_hang_or_fail_and_then_gets_new_ones() {
        static NAME_SERVER: Mutex<()> = Mutex::new(());
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        static NAMES: Names = Names::new(|_| {
            drop(NAME_SERVER.lock());
            match LOOKUPS.fetch_add(1, Ordering::SeqCst) {
                0 | 2 => Err(io::Error::other("no answer")),
                port => Ok(vec![([127, 0, 0, 1], port).into()]),
            }
        });
        let port = || NAMES.look_up("a:1").map(|it| it[0].port());
        let age = || NAMES.lock().get_mut("a:1").unwrap().asked_at -= FRESH_FOR;
        let finish = || {
            drop(
                NAMES
                    .resolved
                    .wait_while(NAMES.lock(), |it| it["a:1"].is_running),
            )
        };

        assert_eq!(port().unwrap_err().to_string(), "no answer");
        assert_eq!(port().unwrap(), 1);

        let hang = NAME_SERVER.lock();
        for _ in 0..3 {
            age();
            assert_eq!(port().unwrap(), 1);
        }
        drop(hang);
        finish();
        assert_eq!(LOOKUPS.load(Ordering::SeqCst), 3);
        assert_eq!(NAMES.lock()["a:1"].addresses.as_ref().unwrap()[0].port(), 1);

        age();
        port().unwrap();
        finish();
        assert!(port().unwrap() >= 3);
    }
}
