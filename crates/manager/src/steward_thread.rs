//! Runs a [`Steward`] on a thread of its own, so that neither a close nor the database holds up the other.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::task::Waker;
use std::time::Instant;

use stonework_links::ServerLinks;
use stonework_manager_core::{Steward, StewardCommand, StewardReport};
use stonework_map::NodeKey;
use stonework_task::Driver;

/// The manager's end. Dropping it ends the thread.
pub(crate) struct StewardThread {
    /// `None` only while this is being dropped.
    commands: Option<Sender<StewardCommand>>,
    reports: Receiver<StewardReport>,
    interrupt: mio::Waker,
}

impl StewardThread {
    /// `waker` is woken when there are reports.
    pub(crate) fn start(key: NodeKey, waker: Waker) -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        let interrupt = mio::Waker::new(poll.registry(), mio::Token(0))?;
        let links = ServerLinks::new(poll.registry(), &key, Instant::now())?;
        let (commands, command_receiver) = mpsc::channel();
        let (report_sender, reports) = mpsc::channel();

        std::thread::Builder::new()
            .name("steward".into())
            .spawn(move || {
                let driver = Driver::new(key.public(), rand::random());
                if let Err(error) = run(
                    poll,
                    links,
                    &driver,
                    &command_receiver,
                    &report_sender,
                    &waker,
                ) {
                    tracing::error!(%error, "the steward cannot wait for its connections");
                }
            })?;
        Ok(Self {
            commands: Some(commands),
            reports,
            interrupt,
        })
    }

    /// If the thread has ended, [`Self::poll_report`] says so.
    pub(crate) fn send(&self, commands: Vec<StewardCommand>) {
        if let Some(sender) = self.commands.as_ref().filter(|_| !commands.is_empty()) {
            commands
                .into_iter()
                .for_each(|command| drop(sender.send(command)));
            let _ = self.interrupt.wake();
        }
    }

    pub(crate) fn poll_report(&self) -> io::Result<Option<StewardReport>> {
        match self.reports.try_recv() {
            Err(TryRecvError::Disconnected) => Err(io::Error::other("its thread has ended")),
            report => Ok(report.ok()),
        }
    }
}

impl Drop for StewardThread {
    fn drop(&mut self) {
        self.commands = None;
        let _ = self.interrupt.wake();
    }
}

fn run(
    mut poll: mio::Poll,
    mut links: ServerLinks,
    driver: &Driver,
    commands: &Receiver<StewardCommand>,
    reports: &Sender<StewardReport>,
    waker: &Waker,
) -> io::Result<()> {
    let mut steward = Steward::default();
    let mut events = mio::Events::with_capacity(1024);
    loop {
        let due = links.poll_timeout(driver);
        match poll.poll(
            &mut events,
            due.map(|due| due.saturating_duration_since(Instant::now())),
        ) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => events
                .iter()
                .for_each(|event| _ = links.handle_event(event)),
        }

        links.receive(driver, Instant::now());
        loop {
            match commands.try_recv() {
                Ok(command) => steward.handle_command(driver, command),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
        }
        driver.run();
        links.send(driver, Instant::now());

        let sent = std::iter::from_fn(|| steward.poll_report(driver)).map(|it| reports.send(it));
        if sent.count() > 0 {
            waker.wake_by_ref();
        }
    }
}
