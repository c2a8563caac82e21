//! A correct client, built on the protocol that ships, with which to check what an attack has done.
//!
//! A bad write shows only if different readers decode it from different servers. So this client can
//! be made to hear some servers late, which decides whose pieces a read uses.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use stonework_control::{ManagerClient, OpenAttachment, RefusalKind, load_key};
use stonework_map::{Access, Credentials, Group, ServerId};
use stonework_net as net;
use stonework_protocol::client::{Call, Client, Event, Outcome, Timestamps};
use stonework_protocol::wire::{Message, Response};
use stonework_protocol::{Clock, Run};

use super::Target;
use super::network::Network;

/// A call that takes this long has stalled.
const TIMEOUT: Duration = Duration::from_secs(60);
/// How long a read is left with its chosen servers. It may need others, to finish a write or to
/// find m fragments.
const HEAD_START: Duration = Duration::from_millis(100);

/// A correct client with a shared attachment. Its calls block.
pub struct HonestClient {
    pub(super) credentials: Credentials,
    manager: ManagerClient,
    opened: OpenAttachment,
    timestamps: Timestamps,
    client: Client,
    network: Network,
    origin: Instant,
}

impl HonestClient {
    /// Registers the node `name`, attaches `volume` to it, and opens that.
    pub fn join(target: &Target, name: &str, volume: &str) -> Result<Self> {
        let config = target.add_client(name)?;
        target
            .admin()?
            .attach(volume, name, Access::Shared, false)?;
        let mut manager = config.client()?;
        let opened = manager.open(volume)?;

        let (mut client, timestamps) = (
            Client::new(config.manager.key, rand::random()),
            Timestamps::default(),
        );
        client.open(&opened.credentials, &timestamps);
        let network = Network::new(&load_key(&config.key_file)?)?;
        Ok(Self {
            credentials: opened.credentials.clone(),
            manager,
            opened,
            timestamps,
            client,
            network,
            origin: Instant::now(),
        })
    }

    /// Waits for a grant of the next generation, which it first asks for if it has run out of
    /// quota.
    fn renew(&mut self, is_exhausted: bool) -> Result<()> {
        let (started, old) = (Instant::now(), self.credentials.grant.id);
        while self.opened.credentials.grant.id == old {
            ensure!(
                started.elapsed() < TIMEOUT,
                "a correct client has had no new grant for {TIMEOUT:?}"
            );
            let answer = match is_exhausted {
                true => self.manager.report_exhaustion(&self.opened),
                false => self.manager.refresh(&self.opened),
            };
            match answer {
                Ok(opened) => self.opened = opened,
                Err(error) if error.refusal() == Some(RefusalKind::Closing) => {}
                Err(error) => return Err(error).context("a correct client was fenced"),
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        self.credentials = self.opened.credentials.clone();
        self.client.open(&self.credentials, &self.timestamps);
        Ok(())
    }

    /// The group that holds the block with this number.
    pub fn group(&self, block: u64) -> &Group {
        let id = self
            .credentials
            .volume
            .group_of(self.run(block, 1).extent().index);
        self.credentials
            .groups
            .iter()
            .find(|group| group.id == id)
            .expect("a pass has each of its volume's groups")
    }

    fn run(&self, block: u64, count: usize) -> Run {
        Run {
            first: self
                .credentials
                .volume
                .block_at(block * u64::from(self.credentials.volume.block_bytes)),
            count: count as u16,
        }
    }

    /// Writes whole blocks of one extent, from the one with this number.
    pub fn write(&mut self, block: u64, data: &[u8]) -> Result<()> {
        let run = self.run(block, data.len() / self.credentials.volume.block_len());
        self.call(
            Call::Write {
                run,
                data: Bytes::copy_from_slice(data),
            },
            &[],
        )
        .map(drop)
    }

    /// Reads one block, hearing nothing from the `late` servers unless it cannot end without them.
    /// Says whether it did.
    pub fn read(&mut self, block: u64, late: &[ServerId]) -> Result<(Bytes, bool)> {
        match self.call(
            Call::Read {
                run: self.run(block, 1),
            },
            late,
        )? {
            (Outcome::Read { data, .. }, did_without) => Ok((data, did_without)),
            (other, _) => bail!("a read ended with {other:?}"),
        }
    }

    /// Shows its grant to every member of the block's group.
    pub(super) fn introduce(&mut self, block: u64) -> Result<()> {
        self.call(
            Call::Probe {
                run: self.run(block, 1),
            },
            &[],
        )
        .map(drop)
    }

    fn clock(&self) -> Clock {
        Clock {
            now: self.origin.elapsed(),
            wall_ns: crate::wall_ns(),
        }
    }

    fn call(&mut self, call: Call, late: &[ServerId]) -> Result<(Outcome, bool)> {
        let (started, id) = (Instant::now(), self.client.start(call, self.clock()));
        let (mut held, mut is_holding) = (Vec::new(), true);
        while started.elapsed() < TIMEOUT {
            self.client.advance(self.clock());
            while let Some((server, request)) = self.client.poll_request() {
                if let Some(endpoint) = self.client.endpoint(server) {
                    self.network.send(endpoint, request);
                }
            }
            while let Some(event) = self.client.poll_event() {
                match event {
                    Event::Ended(ended, outcome) if ended == id => {
                        self.network.links.flush(Instant::now());
                        return Ok((outcome?, is_holding));
                    }
                    Event::Fenced(_) | Event::KeyRevoked(_) => self.renew(false)?,
                    Event::GenerationExhausted(_) => self.renew(true)?,
                    _ => {}
                }
            }
            let due = self
                .client
                .poll_timeout()
                .map_or(started + TIMEOUT, |due| self.origin + due);
            held.extend(self.network.turn(if is_holding {
                due.min(started + HEAD_START)
            } else {
                due
            })?);
            is_holding &= started.elapsed() < HEAD_START;
            let is_late = |event: &mut net::Event| matches!(event, net::Event::Frame { server: Some(server), .. } if is_holding && late.contains(server));
            for event in held.extract_if(.., |event| !is_late(event)) {
                self.handle(event);
            }
        }
        bail!("a correct client's call has not ended after {TIMEOUT:?}")
    }

    fn handle(&mut self, event: net::Event) {
        let clock = self.clock();
        match event {
            net::Event::Up {
                server: Some(server),
                ..
            } => self.client.handle_link_up(server, clock),
            net::Event::Down {
                server: Some(server),
                ..
            } => self.client.handle_link_down(server, clock),
            net::Event::Frame {
                server: Some(server),
                frame,
                ..
            } => {
                if let Ok(response) = Response::decode(frame) {
                    self.client.handle_response(server, response, clock);
                }
            }
            _ => {}
        }
    }
}
