//! A range of a volume with a single client, which knows what every sector must hold.
//!
//! Most tests only need to write some data, cause a fault, and see that the data is still there. A
//! [`Region`] does that over any connection, one request at a time, so its [`Checker`] allows
//! exactly one value for each sector.
//!
//! An I/O error is returned, because a test may expect one. Wrong data always panics, so that no
//! test can mistake it for an error that it expected.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::ops::Range;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use stonework_nbd::Probe;

use crate::nbd::{Command, Export, Request};
use crate::{Checker, MIB, Profile, Tolerance, Workload};

/// The size of the requests that fill or check a whole region.
const SWEEP_BYTES: u64 = 2 * MIB;

/// A blocking NBD connection, with one request in flight at a time.
pub type Disk = Probe<TcpStream>;

/// Opens an export at a gateway. A request fails if it gets no answer within `timeout`.
pub fn connect(gateway: SocketAddr, export: &str, timeout: Duration) -> io::Result<Disk> {
    let stream = TcpStream::connect(gateway)?;
    stream.set_nodelay(true)?;
    // The kernel can drop a connection without a reset as its listener is killed, and in NBD the
    // server speaks first.
    SockRef::from(&stream)
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(1)))?;
    stream.set_read_timeout(Some(timeout))?;
    stream.set_write_timeout(Some(timeout))?;
    Probe::open(stream, export)
}

/// A range of a volume, and what it must hold. Every write has contents of its own that do not
/// compress.
pub struct Region {
    /// The range, in bytes from the start of the volume. So are the ranges that the methods take.
    pub range: Range<u64>,
    checker: Checker,
    /// A write that failed or got no answer. The next request reads its range first, to learn what
    /// took effect.
    in_doubt: Option<(Request, u32)>,
}

fn request(command: Command, range: Range<u64>) -> Request {
    Request {
        command,
        offset: range.start,
        length: (range.end - range.start) as u32,
    }
}

impl Region {
    /// A region that has never been written, and so must read as zeros.
    pub fn new(range: Range<u64>) -> Self {
        // The data names no volume, so that a test can copy it to another and check it there.
        Self {
            checker: Checker::new(0, range.clone(), Tolerance::default()),
            range,
            in_doubt: None,
        }
    }

    /// A region that has just been written from end to end. Panics on an I/O error.
    #[track_caller]
    pub fn filled(disk: &mut Disk, range: Range<u64>) -> Self {
        let mut region = Self::new(range);
        region.fill(disk);
        region
    }

    /// Writes the whole region afresh. Panics on an I/O error.
    #[track_caller]
    pub fn fill(&mut self, disk: &mut Disk) {
        self.sweep(disk, Command::Write).unwrap();
    }

    /// Reads the whole region. Panics on an I/O error too.
    #[track_caller]
    pub fn check(&mut self, disk: &mut Disk) {
        self.sweep(disk, Command::Read).unwrap();
    }

    /// Applies a command to the whole region, in order.
    pub fn sweep(&mut self, disk: &mut Disk, command: Command) -> io::Result<()> {
        let end = self.range.end;
        let mut starts = self.range.clone().step_by(SWEEP_BYTES as usize);
        starts.try_for_each(|start| {
            self.send(disk, request(command, start..end.min(start + SWEEP_BYTES)))
        })
    }

    /// Reads with one request.
    pub fn read(&mut self, disk: &mut Disk, range: Range<u64>) -> io::Result<()> {
        self.send(disk, request(Command::Read, range))
    }

    /// Writes with one request.
    pub fn write(&mut self, disk: &mut Disk, range: Range<u64>) -> io::Result<()> {
        self.send(disk, request(Command::Write, range))
    }

    /// Writes zeros with one request.
    pub fn zero(&mut self, disk: &mut Disk, range: Range<u64>) -> io::Result<()> {
        self.send(disk, request(Command::WriteZeroes, range))
    }

    /// Trims with one request. The range must read as zeros afterwards.
    pub fn trim(&mut self, disk: &mut Disk, range: Range<u64>) -> io::Result<()> {
        self.send(disk, request(Command::Trim, range))
    }

    /// Sends one random request of a profile, and returns that request.
    pub fn step(&mut self, disk: &mut Disk, profile: Profile) -> io::Result<Request> {
        let export = Export {
            size_bytes: disk.export().size_bytes,
            minimum_bytes: disk.export().minimum_block_bytes.max(512),
            preferred_bytes: disk.export().preferred_block_bytes,
            can_zero: true,
        };
        let request = Workload::new(profile, export, self.range.clone()).next(&mut rand::rng());
        self.send(disk, request).map(|()| request)
    }

    /// Sends any request within the region, and waits for its answer.
    pub fn send(&mut self, disk: &mut Disk, request: Request) -> io::Result<()> {
        let Request {
            command,
            offset,
            length,
        } = request;
        if command == Command::Flush {
            return disk.flush();
        }
        self.settle(disk)?;

        if command == Command::Read {
            let floors = self.checker.begin_read(request);
            self.checker
                .end_read(request, &floors, &disk.read(offset, length)?)
                .expect("WRONG ANSWER");
            return Ok(());
        }

        let write = self.checker.begin_write(request);
        self.in_doubt = Some((request, write));
        match command {
            Command::Trim => disk.trim(offset, length)?,
            Command::WriteZeroes => disk.write_zeroes(offset, length)?,
            _ => {
                let mut data = vec![0; length as usize];
                self.checker.fill(request, write, &mut data);
                disk.write(offset, &data)?;
            }
        }
        self.in_doubt = None;
        self.checker.end_write(request, write);
        Ok(())
    }

    fn settle(&mut self, disk: &mut Disk) -> io::Result<()> {
        if let Some((request, write)) = self.in_doubt {
            self.checker
                .settle(request, write, &disk.read(request.offset, request.length)?)
                .expect("WRONG ANSWER");
            self.in_doubt = None;
        }
        Ok(())
    }
}
