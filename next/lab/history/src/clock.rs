//! One time line for many processes and machines.
//!
//! Processes on one machine share `CLOCK_MONOTONIC`. Other machines ask one of them for its time
//! over UDP, and so know it to within a round trip. A call is recorded from the earliest time it
//! can have begun to the latest time it can have ended, so an uncertain clock can hide a very brief
//! violation but never invents one. The time of day plays no part.

use std::net::UdpSocket;
use std::sync::{Arc, RwLock, Weak};
use std::time::Duration;

use anyhow::{Context, Result, bail};

/// Each kernel may slew its clock by up to 500 parts in a million.
const DRIFT_DIVISOR: u64 = 1_000;
const ASK_INTERVAL: Duration = Duration::from_millis(50);
const FIRST_ANSWER_TRIES: u32 = 600;

/// `CLOCK_MONOTONIC`, which unlike [`std::time::Instant`] can be compared between processes.
pub fn monotonic_ns() -> u64 {
    let mut now = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `now` is valid for writing, and the call touches nothing else.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut now) };
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

/// Bounds on the time of a reference machine.
#[derive(Clone)]
pub struct Clock {
    name: String,
    remote: Option<Arc<RwLock<Sample>>>,
}

/// The reference showed `reference_ns` at some local time between the other two.
#[derive(Clone, Copy)]
struct Sample {
    asked_ns: u64,
    reference_ns: u64,
    answered_ns: u64,
}

impl Sample {
    fn bounds_ns(&self, local_ns: u64) -> (u64, u64) {
        let least = local_ns - self.answered_ns;
        let most = local_ns - self.asked_ns;
        (
            self.reference_ns + least - least.div_ceil(DRIFT_DIVISOR),
            self.reference_ns + most + most / DRIFT_DIVISOR + 1,
        )
    }

    fn width_ns(&self, local_ns: u64) -> u64 {
        let (earliest, latest) = self.bounds_ns(local_ns);
        latest - earliest
    }
}

impl Clock {
    /// This machine's own clock.
    pub fn local() -> Self {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")
            .unwrap_or_else(|_| "unknown".into());
        Self {
            name: boot.trim().into(),
            remote: None,
        }
    }

    /// Follows the machine that runs [`serve`] at `address`.
    pub fn follow(address: &str) -> Result<Self> {
        let socket = UdpSocket::bind(if address.starts_with('[') {
            "[::]:0"
        } else {
            "0.0.0.0:0"
        })?;
        socket
            .connect(address)
            .with_context(|| format!("cannot reach the clock at {address}"))?;
        socket.set_read_timeout(Some(Duration::from_secs(1)))?;
        let patient_ask = |_| {
            ask(&socket)
                .inspect_err(|_| std::thread::sleep(ASK_INTERVAL))
                .ok()
        };
        let Some((name, sample)) = (0..FIRST_ANSWER_TRIES).find_map(patient_ask) else {
            bail!("no clock answers at {address}\nhint: run `stonework-lab clock` there");
        };
        let remote = Arc::new(RwLock::new(sample));
        let followed = name.clone();
        let best = Arc::downgrade(&remote);
        std::thread::spawn(move || keep_following(&socket, &followed, &best));
        Ok(Self {
            name,
            remote: Some(remote),
        })
    }

    /// Histories can be merged if their clocks have the same name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The reference's time is at least this. Take it before a call.
    pub fn earliest_ns(&self) -> u64 {
        self.bounds_ns().0
    }

    /// The reference's time is at most this. Take it after a call.
    pub fn latest_ns(&self) -> u64 {
        self.bounds_ns().1
    }

    fn bounds_ns(&self) -> (u64, u64) {
        let sample = self
            .remote
            .as_ref()
            .map(|remote| *remote.read().expect("no holder of the lock panics"));
        let now_ns = monotonic_ns();
        sample.map_or((now_ns, now_ns), |sample| sample.bounds_ns(now_ns))
    }
}

fn keep_following(socket: &UdpSocket, name: &str, best: &Weak<RwLock<Sample>>) {
    while let Some(best) = best.upgrade() {
        if let Some((_, sample)) = ask(socket).ok().filter(|(answerer, _)| answerer == name) {
            let mut best = best.write().expect("no holder of the lock panics");
            if sample.width_ns(sample.answered_ns) < best.width_ns(sample.answered_ns) {
                *best = sample;
            }
        }
        std::thread::sleep(ASK_INTERVAL);
    }
}

/// The answer echoes the time of asking, which tells it from a late answer to an earlier question.
fn ask(socket: &UdpSocket) -> Result<(String, Sample)> {
    let now_ns = monotonic_ns();
    socket.send(&now_ns.to_le_bytes())?;
    let mut packet = [0; 128];
    loop {
        let length = socket.recv(&mut packet)?;
        let (asked_ns, reference_ns, name): (u64, u64, String) =
            borsh::from_slice(&packet[..length])?;
        if asked_ns == now_ns {
            return Ok((
                name,
                Sample {
                    asked_ns,
                    reference_ns,
                    answered_ns: monotonic_ns(),
                },
            ));
        }
    }
}

/// Tells this machine's time to whoever asks, until the socket fails.
pub fn serve(socket: &UdpSocket) -> Result<()> {
    let name = Clock::local().name;
    loop {
        let mut asked = [0; 8];
        let (_, from) = socket.recv_from(&mut asked)?;
        // A requester that cannot be reached asks again.
        let _ = socket.send_to(&borsh::to_vec(&(asked, monotonic_ns(), &name))?, from);
    }
}
