//! The side of the gateway that gives its volumes away.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use stonework_client::Attachment;
use stonework_control::AttachmentId;

use super::channel::{Channel, is_hang_up, unexpected};
use super::departure::Stage;
use super::messages::{Hello, Message, Moving};
use super::parts::{POLL_INTERVAL, Parts};
use crate::error::Error;
use crate::exports::Export;
use crate::served::Custody;

/// The first attempt pauses a volume's connections for at most this long. Each later one has twice as long, since
/// a rate limit may have many requests waiting.
const FIRST_PATIENCE: Duration = Duration::from_millis(500);
const MAX_PATIENCE: Duration = Duration::from_secs(32);
/// After a failed attempt, the volume is left alone for as long as the attempts have taken, within these limits.
const MIN_REST: Duration = Duration::from_millis(10);
const MAX_REST: Duration = Duration::from_secs(10);
const SWEEP_INTERVAL: Duration = Duration::from_millis(10);

/// Each commit leaves only what was written while it ran. One that is this quick leaves little for the release.
const QUICK_COMMIT: Duration = Duration::from_millis(20);
const MAX_COMMITS: usize = 4;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

/// How long the clients that are still negotiating at the end get to choose a volume.
const MAX_LINGER: Duration = Duration::from_secs(2);

/// When a volume that has failed to move is tried again.
#[derive(Clone, Copy)]
struct Retry {
    first_failed_at: Instant,
    due: Instant,
    patience: Duration,
}

pub(super) struct Predecessor {
    parts: Parts,
    channel: Channel,
    retries: BTreeMap<AttachmentId, Retry>,
    /// The connections of a volume that has been released, until the successor has taken them.
    in_transit: Option<(AttachmentId, Vec<Moving>)>,
}

impl Predecessor {
    pub fn new(parts: Parts, channel: Channel) -> Self {
        Self {
            parts,
            channel,
            retries: BTreeMap::new(),
            in_transit: None,
        }
    }

    /// Gives all volumes away. After a failure this process serves them all again.
    pub fn run(mut self, own: &Hello, lent: Vec<OwnedFd>) -> Option<Self> {
        let Err(error) = self.welcome(own, lent).and_then(|()| self.give_all()) else {
            return Some(self);
        };
        tracing::warn!(%error, "the successor has not taken over, so this gateway goes on");
        // A successor would take the end of the channel for this process's, and open all volumes.
        if !is_hang_up(&error)
            && self
                .channel
                .send(&Message::Refused(error.to_string()), &[])
                .is_ok()
        {
            while self.channel.receive().is_ok() {}
        }
        let Self {
            mut parts,
            channel,
            mut in_transit,
            ..
        } = self;
        drop(channel);

        parts.served.lock().custody = Custody::Other;
        let moved = parts.served.lock().take_moved();
        for export in moved {
            let own = in_transit.take_if(|(id, _)| *id == export.attachment.id());
            if let Err(error) =
                take_back(&mut parts, &export, own.map(|it| it.1).unwrap_or_default())
            {
                let name = export.attachment.name();
                tracing::warn!(volume = name, %error, "the connections of {name} are lost");
            }
            // Any connection that is left finds that its export has ended, and hangs up.
            export.departure.enter(Stage::Staying);
            let _ = parts.visit(&export, |_, _| ());
        }
        parts.served.lock().custody = Custody::This;
        None
    }

    /// Passes on the last clients, once this process accepts no more. The successor then sees this one end.
    pub fn finish(mut self) -> Result<(), Error> {
        let began = Instant::now();
        while self.parts.connections.count() > 0
            && began.elapsed() < MAX_LINGER
            && self.pass_on_late().is_ok()
        {
            std::thread::sleep(SWEEP_INTERVAL);
        }
        if self.channel.has_ended() {
            return Err(Error::SuccessorEnded);
        }
        if let Err(error) = crate::readiness::name_successor(self.channel.pid) {
            tracing::warn!(%error, "cannot tell systemd of the successor");
        }
        tracing::info!("process {} has taken over", self.channel.pid);
        Ok(())
    }

    fn welcome(&mut self, own: &Hello, lent: Vec<OwnedFd>) -> io::Result<()> {
        let (Message::Hello(hello), _) = self.channel.receive()? else {
            return Err(unexpected());
        };
        let format = self.judge(own, &hello).map_err(io::Error::other)?;
        tracing::info!("handing over to process {}", self.channel.pid);
        let lent = Vec::from_iter(lent.iter().map(AsFd::as_fd));
        self.channel.send(&Message::Welcome(format), &lent)
    }

    fn judge(&self, own: &Hello, other: &Hello) -> Result<u8, String> {
        let volumes = self.parts.served.lock().all().count() as u64;
        if own.key != other.key {
            Err("the two gateways have different keys".into())
        } else if let Some((name, _)) = own.settings.iter().find(|it| !other.settings.contains(it))
        {
            Err(format!("`{name}` can change only in a restart"))
        } else if other.max_volumes < volumes {
            Err(format!(
                "`memory_bytes` is too low for the {volumes} volumes that are open"
            ))
        } else {
            (own.formats.agree(other.formats)).ok_or("the two releases are not neighbours".into())
        }
    }

    fn give_all(&mut self) -> io::Result<()> {
        loop {
            self.pass_on_late()?;
            let mut served = self.parts.served.lock();
            let left = Vec::from_iter(
                served
                    .all()
                    .filter(|it| it.attachment.ended().is_none())
                    .cloned(),
            );
            // Parked connections can move only with their volume, once that is open here.
            if left.is_empty() && served.parked.is_empty() {
                served.custody = Custody::Other;
                drop(served);
                return self.channel.send(&Message::Done, &[]);
            }
            drop(served);

            let is_due = |it: &&Arc<Export>| {
                let retry = self.retries.get(&it.attachment.id());
                !it.departure.is_arriving() && retry.is_none_or(|it| it.due <= Instant::now())
            };
            match left.iter().find(is_due) {
                Some(export) => self.try_to_give(export)?,
                None if self.channel.has_ended() => return Err(io::ErrorKind::UnexpectedEof.into()),
                None => std::thread::sleep(SWEEP_INTERVAL),
            }
        }
    }

    fn try_to_give(&mut self, export: &Arc<Export>) -> io::Result<()> {
        let (id, began) = (export.attachment.id(), Instant::now());
        let mut retry = self.retries.get(&id).copied().unwrap_or(Retry {
            first_failed_at: began,
            due: began,
            patience: FIRST_PATIENCE,
        });

        self.channel.send(&Message::Prepare(id), &[])?;
        let reason = match self.channel.receive()?.0 {
            Message::Prepared if !commit(&export.attachment) => "it cannot commit".into(),
            Message::Prepared => match self.pause(export, retry.patience)? {
                Some((paused_at, connections)) => return self.give(export, connections, paused_at),
                None => {
                    retry.patience = MAX_PATIENCE.min(2 * retry.patience);
                    "a request has not ended, or its client does not go on".into()
                }
            },
            Message::Refused(reason) => reason,
            _ => return Err(unexpected()),
        };

        let (name, waited) = (export.attachment.name(), retry.first_failed_at.elapsed());
        if waited >= FIRST_PATIENCE {
            tracing::warn!(volume = name, reason, "the handover waits for {name}");
        }
        retry.due = Instant::now() + waited.clamp(MIN_REST, MAX_REST);
        self.retries.insert(id, retry);
        Ok(())
    }

    /// Takes the export's connections once they have no request in hand, or else lets them go on.
    fn pause(
        &self,
        export: &Arc<Export>,
        patience: Duration,
    ) -> io::Result<Option<(Instant, Vec<Moving>)>> {
        let began = Instant::now();
        export.departure.enter(Stage::Pausing);
        while began.elapsed() < patience {
            if let Some(connections) = self.parts.take_all(export)? {
                return Ok(Some((began, connections)));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        export.departure.enter(Stage::Staying);
        self.parts.visit(export, |_, _| None)
    }

    fn give(
        &mut self,
        export: &Arc<Export>,
        connections: Vec<Moving>,
        paused_at: Instant,
    ) -> io::Result<()> {
        let (id, name, drained) = (
            export.attachment.id(),
            export.attachment.name(),
            paused_at.elapsed(),
        );
        export.attachment.close();
        Attachment::await_releases([&export.attachment]);
        let released = paused_at.elapsed();

        let (_, connections) = self.in_transit.insert((id, connections));
        let count = connections.len();
        send_connections(&mut self.channel, connections)?;
        let socket = self
            .parts
            .sockets
            .as_ref()
            .map_or(Ok(None), |it| it.lend(id))?;
        self.channel.send(
            &Message::Volume,
            socket.as_ref().map(AsFd::as_fd).as_slice(),
        )?;
        let (Message::Taken, _) = self.channel.receive()? else {
            return Err(unexpected());
        };
        self.in_transit = None;
        let taken = paused_at.elapsed();
        tracing::info!(
            volume = name,
            ?drained,
            ?released,
            ?taken,
            "handed over {name}, with {count} connections"
        );
        Ok(())
    }

    fn pass_on_late(&mut self) -> io::Result<()> {
        let moved = Vec::from_iter(
            self.parts
                .served
                .lock()
                .all()
                .filter(|it| it.departure.has_moved())
                .cloned(),
        );
        for export in moved
            .iter()
            .filter(|it| self.parts.connections.has_any(it.attachment.id()))
        {
            let connections = self.parts.take_late(export)?;
            if !connections.is_empty() {
                send_connections(&mut self.channel, &connections)?;
                self.channel
                    .send(&Message::Late(export.attachment.id()), &[])?;
            }
        }
        Ok(())
    }
}

/// Returns false if a commit does not end. The successor could then not open the volume either.
fn commit(attachment: &Attachment) -> bool {
    for _ in 0..MAX_COMMITS {
        let began = Instant::now();
        if !attachment.commit(COMMIT_TIMEOUT) {
            return false;
        }
        if began.elapsed() < QUICK_COMMIT {
            break;
        }
    }
    true
}

fn send_connections(channel: &mut Channel, connections: &[Moving]) -> io::Result<()> {
    connections.iter().try_for_each(|it| {
        channel.send(
            &Message::Connection(it.state.clone().into()),
            &[it.stream.as_fd()],
        )
    })
}

/// The successor has ended without having touched these connections of a moved export, or those that have opened
/// it since. So their guests need not notice.
fn take_back(parts: &mut Parts, moved: &Arc<Export>, connections: Vec<Moving>) -> io::Result<()> {
    let late = parts.take_late(moved)?;
    if connections.is_empty() && late.is_empty() {
        return Ok(());
    }
    let prepared = parts
        .prepare(moved.attachment.id())
        .map_err(io::Error::other)?;
    let export = parts.open(prepared, &connections)?;
    parts.resume(&export, connections, false);
    parts.resume(&export, late, true);
    Ok(())
}
