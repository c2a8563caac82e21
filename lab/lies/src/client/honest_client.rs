//! A correct client, which is the library that ships, with which to check what an attack has done.
//!
//! A bad write shows only if different readers decode it from different servers. So this client can
//! be kept away from some servers for a while, which decides whose fragments a read uses.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use stonework_client::{Node, Pending, Reply, Request, Runtime, Volume};
use stonework_control::{ManagerClient, load_key};
use stonework_map::{Access, Credentials, ServerId};

use super::Target;

/// A call that takes this long has stalled.
const TIMEOUT: Duration = Duration::from_secs(60);
/// How long a read is left with its chosen servers. It may need others, for a quorum of a shared log.
const HEAD_START: Duration = Duration::from_millis(100);
const FENCE_POLL: Duration = Duration::from_millis(5);

/// A correct client. Its calls block.
pub struct HonestClient {
    volume: Volume,
    node: Node,
}

impl HonestClient {
    /// Registers the node `name`, attaches `volume` to it as a sharer, and opens that.
    pub fn join(target: &Target, name: &str, volume: &str) -> Result<Self> {
        Self::open(target, name, volume, Access::Shared)
    }

    /// The same, as the only writer.
    pub fn hold(target: &Target, name: &str, volume: &str) -> Result<Self> {
        Self::open(target, name, volume, Access::Exclusive)
    }

    fn open(target: &Target, name: &str, volume: &str, access: Access) -> Result<Self> {
        let config = target.add_client(name)?;
        (target.admin()?).attach(volume, name, access, false)?;
        let node = Node::new(
            &Runtime::new()?,
            load_key(&config.key_file)?,
            config.manager,
        )?;
        let volume = node.open(volume)?;
        Ok(Self { volume, node })
    }

    /// The newest records that it has.
    pub fn credentials(&self) -> Credentials {
        self.volume.credentials()
    }

    /// Waits until the volume's record is as wanted.
    pub(super) fn await_record(
        &self,
        is_wanted: impl Fn(&stonework_map::Volume) -> bool,
    ) -> Result<()> {
        let started = Instant::now();
        while !is_wanted(&self.credentials().volume) {
            ensure!(
                started.elapsed() < TIMEOUT,
                "the volume has no new log after {TIMEOUT:?}"
            );
            std::thread::sleep(HEAD_START);
            _ = self.volume.refresh();
        }
        Ok(())
    }

    /// Waits as `volume detach` does until the volume's detaches are confirmed, and takes the record that
    /// the manager then has.
    pub(super) fn await_fence(&self, admin: &mut ManagerClient, volume: &str) -> Result<()> {
        let started = Instant::now();
        while !admin.show_volume(volume)?.fence_holds {
            ensure!(
                started.elapsed() < TIMEOUT,
                "the detach is not confirmed after {TIMEOUT:?}"
            );
            std::thread::sleep(FENCE_POLL);
        }
        Ok(self.volume.refresh()?)
    }

    /// Writes whole sectors, from the start of the block with this number.
    pub fn write(&mut self, block: u64, data: &[u8]) -> Result<()> {
        let offset = block * u64::from(self.volume.block_bytes());
        let data = Bytes::copy_from_slice(data);
        finish(self.volume.start(Request::Write { offset, data })).map(drop)
    }

    /// Reads one block without the `late` servers, as far as it can. Says whether it did without all
    /// of them.
    pub fn read(&mut self, block: u64, late: &[ServerId]) -> Result<(Bytes, bool)> {
        // No quorum of a shared log can do without more than f members.
        let volume = self.credentials().volume;
        let avoided = match volume.is_shared() {
            true => late.len().min(volume.code.faults()),
            false => late.len(),
        };
        let length = u64::from(volume.block_bytes);
        let offset = block * length;

        self.node.avoid(late[..avoided].iter().copied());
        let early = (self.volume.start(Request::Read { offset, length })).wait_for(HEAD_START);
        self.node.avoid([]);
        let (reply, did_without) = match early {
            Ok(result) => (result?, avoided == late.len()),
            Err(pending) => (finish(pending)?, false),
        };
        match reply {
            Reply::Read { data, .. } => Ok((data.into_bytes(), did_without)),
            other => bail!("a read ended with {other:?}"),
        }
    }
}

fn finish(call: Pending) -> Result<Reply> {
    let stalled = |_| anyhow!("a correct client's call has not ended after {TIMEOUT:?}");
    Ok(call.wait_for(TIMEOUT).map_err(stalled)??)
}
