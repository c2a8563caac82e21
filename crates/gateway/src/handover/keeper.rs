//! Holds descriptors open from the end of one gateway until the start of the next.
//!
//! systemd ends all of a service's processes, but has a store of descriptors. Elsewhere the gateway leaves a small
//! process behind, the *keeper*, which waits at a socket in `state_dir`. Either is given one socket, in which all the
//! descriptors are in flight. The first of those is a file, and the others are connections.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, poll};

use super::channel::{Channel, MAX_DESCRIPTORS};
use super::door::Door;
use super::messages::Message;
use crate::{readiness, state_dir};

/// The argument with which this program calls [`keep`]. The `state_dir` follows it.
const COMMAND: &str = "keep-connections";
const DOOR: &str = "keeper";

pub(super) fn deposit(state_dir: &Path, descriptors: &[OwnedFd]) -> io::Result<()> {
    let (near, far) = UnixStream::pair()?;
    let mut channel = Channel::new(near)?;
    send(&mut channel, descriptors)?;
    if readiness::is_under_systemd() {
        return readiness::store(far.as_fd());
    }

    // This path works even after an upgrade has replaced the program.
    let mut keeper = Command::new("/proc/self/exe");
    keeper.arg0("stonework").arg(COMMAND).arg(state_dir);
    keeper.stdin(OwnedFd::from(far)).process_group(0);
    keeper.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    // The command has a copy of the far end, which would hide the keeper's death.
    drop(keeper);
    channel.receive().map(drop)
}

/// Takes what the last gateway has left. It fails if nothing is there.
pub(super) fn collect(state_dir: &Path) -> io::Result<Vec<OwnedFd>> {
    let mut channel = match readiness::take_stored() {
        Some(socket) => Channel::new(socket.into())?,
        None => Door::knock(state_dir, DOOR)?,
    };
    receive(&mut channel)
}

/// Is the keeper, until a gateway has collected the connections or all their clients have hung up.
pub fn keep(state_dir: &Path) -> io::Result<()> {
    let mut channel = Channel::new(io::stdin().as_fd().try_clone_to_owned()?.into())?;
    let descriptors = receive(&mut channel)?;
    let door = Door::open(state_dir, DOOR, None, &Arc::default())?;
    channel.send(&Message::Taken, &[])?;

    let (knocks, mut open) = (door.lend()?, Vec::from_iter(descriptors.iter().skip(1)));
    while !open.is_empty() {
        let mut polled = Vec::from_iter(open.iter().map(|&it| PollFd::new(it, PollFlags::RDHUP)));
        polled.push(PollFd::new(&knocks, PollFlags::IN));
        rustix::io::retry_on_intr(|| poll(&mut polled, None))?;
        if let Some(mut gateway) = door.accept() {
            drop(door);
            return send(&mut gateway, &descriptors);
        }
        let mut events = polled.iter().map(PollFd::revents);
        open.retain(|_| events.next().is_some_and(|it| it.is_empty()));
    }
    state_dir::forget_parked(state_dir);
    Ok(())
}

fn send(channel: &mut Channel, descriptors: &[OwnedFd]) -> io::Result<()> {
    for some in descriptors.chunks(MAX_DESCRIPTORS) {
        let some = Vec::from_iter(some.iter().map(AsFd::as_fd));
        channel.send(&Message::Volume, &some)?;
    }
    channel.send(&Message::Done, &[])
}

fn receive(channel: &mut Channel) -> io::Result<Vec<OwnedFd>> {
    let mut descriptors = Vec::new();
    while let (Message::Volume, some) = channel.receive()? {
        descriptors.extend(some);
    }
    Ok(descriptors)
}
