//! The process that shows one attachment as a file, through FUSE, for a loop device to use.
//!
//! Each staged volume has a bridge of its own, which outlives the plugin that started it and ends
//! when its file is unmounted. It caches nothing, and a gateway acknowledges only what is durable.

use std::io::{self, BufRead, BufReader, Write};
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    Config, Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo,
    InitFlags, KernelConfig, LockOwner, MountOption, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty,
    ReplyOpen, ReplyWrite, Request, Session, WriteFlags,
};
use stonework_api::model::Volume;
use tonic::Status;

use crate::ApiOptions;
use crate::api::Api;
use crate::changes::{InlineChanges, THREADS};
use crate::file_size::FileSize;
use crate::link::{Address, Link};

/// How many requests the kernel has in flight, which is the depth of a loop device's queue.
const MAX_REQUESTS: u16 = 128;
const MAX_WRITE_BYTES: u32 = 1 << 20;
const MAX_ZEROING_BYTES: u64 = 1 << 30;

/// A bridge prints one line: this, or why it cannot start.
const READY: &str = "ready";

/// A bridge's command line.
#[derive(clap::Args)]
pub struct Options {
    volume: String,
    host: String,
    file: PathBuf,
    #[command(flatten)]
    api: ApiOptions,
}

/// Starts a bridge, and returns once `file` shows the volume.
pub(crate) fn start(api: &Api, volume: &str, host: &str, file: &Path) -> crate::Result<()> {
    // This path works even after an upgrade has replaced the program.
    let mut command = Command::new("/proc/self/exe");
    command
        .arg0("stonework-csi")
        .args(["bridge", volume, host])
        .arg(file);
    api.options.pass_to(&mut command);
    let mut child = command
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn()?;
    let output = child.stdout.take().expect("it is piped");
    thread::spawn(move || child.wait());

    match BufReader::new(output)
        .lines()
        .next()
        .transpose()?
        .as_deref()
    {
        Some(READY) => Ok(()),
        why => Err(Status::failed_precondition(format!(
            "cannot open {volume}: {}",
            why.unwrap_or("its bridge has died")
        ))),
    }
}

/// Serves the file until it is unmounted.
pub fn run(options: Options) -> anyhow::Result<()> {
    // To find memory for this process, the kernel must not wait for writes that need this process.
    if let Err(error) = rustix::process::configure_io_flusher_behavior(true) {
        tracing::warn!(
            "{} may stall when memory is short: PR_SET_IO_FLUSHER: {error}",
            options.volume
        );
    }

    let session = mount(options);
    // The plugin may have been killed meanwhile. Its successor then finds the file.
    let _ = match &session {
        Ok(_) => writeln!(io::stdout(), "{READY}"),
        Err(error) => writeln!(io::stdout(), "{error:#}"),
    };
    Ok(session?.run()?)
}

fn mount(
    Options {
        volume,
        host,
        file,
        api,
    }: Options,
) -> anyhow::Result<Session<Bridge>> {
    let api = Api::new(api)?;
    let link = Address::fetch(&api, &volume, &host).and_then(Link::open);
    let explain = |status: Status| anyhow::anyhow!("{}", status.message());
    let link = Arc::new(link.map_err(explain)?);
    let Volume { serial, .. } = api.get(&format!("/volumes/{volume}")).map_err(explain)?;
    let watched = link.clone();
    thread::spawn(move || watched.watch(&api, &volume, &serial, &host));

    let mut config = Config::default();
    config.mount_options = vec![MountOption::FSName("stonework".into())];
    config.n_threads = Some(THREADS);
    let size = Arc::<FileSize>::default();
    let bridge = Bridge {
        link,
        size: size.clone(),
        inline: InlineChanges::default(),
    };
    let session = Session::new(bridge, &file, &config)?;
    size.connect(session.notifier());
    Ok(session)
}

/// A file system whose root is its only file.
struct Bridge {
    link: Arc<Link>,
    size: Arc<FileSize>,
    inline: InlineChanges,
}

impl Bridge {
    /// Makes a change on a thread of its own, or on this one if the system has none to spare.
    fn set_aside<F: FnOnce(&Link) + Send + 'static>(&self, change: F) {
        let (link, (sender, receiver)) = (self.link.clone(), mpsc::channel::<F>());
        let _ = thread::Builder::new().spawn(move || receiver.recv().map(|change| change(&link)));
        if let Err(mpsc::SendError(change)) = sender.send(change) {
            change(&self.link);
        }
    }
}

impl Filesystem for Bridge {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Without this, the loop device would have only one request in flight.
        let _ = config.add_capabilities(InitFlags::FUSE_ASYNC_DIO);
        let _ = config.set_max_background(MAX_REQUESTS);
        let _ = config.set_max_write(MAX_WRITE_BYTES);
        Ok(())
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let size = self.size.bytes();
        let attributes = FileAttr {
            ino,
            size,
            blocks: size / 512,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::ZERO, &attributes);
    }

    /// The plugin opens the file to see that the attachment works, and to bring the size up to date.
    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let flags = FopenFlags::FOPEN_DIRECT_IO
            | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES
            | FopenFlags::FOPEN_NOFLUSH;
        match self.link.check().and_then(|it| self.size.raise_to(it)) {
            Ok(()) => reply.opened(FileHandle(0), flags),
            Err(error) => reply.error(error.into()),
        }
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length_bytes: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let length_bytes = self
            .link
            .size_bytes()
            .saturating_sub(offset)
            .min(length_bytes.into()) as u32;
        if length_bytes == 0 {
            return reply.data(&[]);
        }
        match self.link.request(|it| it.read(offset, length_bytes)) {
            Ok(data) => reply.data(&data),
            Err(error) => reply.error(error.into()),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.inline.enter() {
            Some(_permit) => write(&self.link, offset, data, reply),
            None => {
                let data = data.to_vec();
                self.set_aside(move |link| write(link, offset, &data, reply));
            }
        }
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    /// A loop device turns both discards and writes of zeros into this call, and expects zeros after
    /// either. The gateway makes a hole of them.
    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length_bytes: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if !mode
            .intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE)
        {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let end = offset
            .saturating_add(length_bytes)
            .min(self.link.size_bytes());
        match self.inline.enter() {
            Some(_permit) => zero(&self.link, offset..end, reply),
            None => self.set_aside(move |link| zero(link, offset..end, reply)),
        }
    }
}

fn write(link: &Link, offset: u64, data: &[u8], reply: ReplyWrite) {
    match link.request(|it| it.write(offset, data)) {
        Ok(()) => reply.written(data.len() as u32),
        Err(error) => reply.error(error.into()),
    }
}

fn zero(link: &Link, bytes: Range<u64>, reply: ReplyEmpty) {
    let end = bytes.end;
    let send = |start| {
        let length_bytes = MAX_ZEROING_BYTES.min(end - start) as u32;
        link.request(|it| it.write_zeroes(start, length_bytes))
    };
    match bytes.step_by(MAX_ZEROING_BYTES as usize).try_for_each(send) {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error.into()),
    }
}
