//! A host with one volume, and one link to the server.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use mio::{Events, Poll};
use stonework_map::{BLOCK_BYTES, Code, Endpoint, Epoch, Mark, SegmentId, Shape, VolumeId};
use stonework_net::{Event, LinkId, Links, Options};
use stonework_seal::SealedSegment;
use stonework_wire::{self as wire, Body, Priority, Request, Response};

use crate::records::{self, GENERATION, GROUP, LOG};

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A host has no more than this unanswered.
const WINDOW_BYTES: usize = 6 << 20;

pub struct Host {
    volume: VolumeId,
    poll: Poll,
    links: Links,
    link: LinkId,
    next_id: u64,
    unanswered: usize,
}

impl Host {
    /// Shows the server the records of a new volume.
    pub fn connect(number: u8, server: &Endpoint, code: Code, quota_parts: u64) -> Result<Self> {
        let (poll, key) = (Poll::new()?, records::host_key(number));
        let options = Options::new(wire::PROTOCOL_NAME, wire::MAX_MESSAGE_BYTES);
        let mut links = Links::new(poll.registry(), &key, options)?;
        let mut host = Self {
            volume: VolumeId(u64::from(number) + 1),
            link: links.connect(&server.address, &server.key),
            poll,
            links,
            next_id: 1,
            unanswered: 0,
        };
        let shown = records::records(host.volume, key.public(), server, code, quota_parts);
        host.ask(Request {
            shown: Some(shown.into()),
            ..host.request(Body::Show)
        })?;
        Ok(host)
    }

    /// The server's columns of so many segments. They differ only in their names, so that they share their memory.
    pub fn seal(&self, shape: Shape, segments: u64) -> Vec<Request> {
        let data = [Bytes::from_iter(rand::random_iter().take(shape.blocks() * BLOCK_BYTES))];
        let mut leaves = BTreeMap::new();
        let put = |number| {
            let segment = SegmentId {
                volume: self.volume,
                group: GROUP,
                mark: Mark {
                    generation: GENERATION,
                    number,
                },
                ..SegmentId::default()
            };
            let index = segment.column_at(0, shape.code());
            let mut sealed = SealedSegment::new(&segment.name(), shape, &data);
            let column = sealed.columns.swap_remove(index.into());
            Request {
                payload: leaves.entry(index).or_insert(column.leaves).clone(),
                ..self.request(Body::Put {
                    segment,
                    epoch: Epoch(1),
                    shape,
                    evidence: column.evidence,
                })
            }
        };
        (1..=segments).map(put).collect()
    }

    /// Sends one Put in each `gap`, as far as the window allows. Every one must get a receipt.
    pub fn send(&mut self, puts: Vec<Request>, gap: Duration) -> Result<()> {
        let mut due = Instant::now();
        for put in puts {
            while self.unanswered * put.payload.len() >= WINDOW_BYTES {
                self.turn(None)?;
            }
            while Instant::now() < due {
                self.turn(Some(due))?;
            }
            due += gap;
            self.tell(put)?;
        }
        self.finish()
    }

    pub fn time_confirmation(&mut self) -> Result<Duration> {
        let began = Instant::now();
        self.ask(self.request(Body::Confirm { log: LOG }))?;
        Ok(began.elapsed())
    }

    fn request(&self, body: Body) -> Request {
        Request {
            id: 0,
            volume: self.volume,
            revision: 1,
            shown: None,
            priority: Priority::Guest,
            body,
            payload: Bytes::new(),
        }
    }

    fn ask(&mut self, request: Request) -> Result<()> {
        self.tell(request)?;
        self.finish()
    }

    fn tell(&mut self, mut request: Request) -> Result<()> {
        request.id = self.next_id;
        self.next_id += 1;
        self.unanswered += 1;
        let mut head = Vec::new();
        let payload = request.encode(&mut head);
        Ok(self.links.send(self.link, &head, payload)?)
    }

    fn finish(&mut self) -> Result<()> {
        while self.unanswered > 0 {
            self.turn(None)?;
        }
        Ok(())
    }

    fn turn(&mut self, until: Option<Instant>) -> Result<()> {
        let (now, mut events) = (Instant::now(), Events::with_capacity(4));
        self.links.flush(now);
        let due = until.into_iter().chain(self.links.poll_timeout());
        let due = due.fold(now + TIMEOUT, Instant::min);
        (self.poll).poll(&mut events, Some(due.saturating_duration_since(now)))?;
        ensure!(now.elapsed() < TIMEOUT, "the server does not answer");
        events.iter().for_each(|it| _ = self.links.handle_event(it));

        while let Some(event) = self.links.poll_event(Instant::now()) {
            match event {
                Event::Frame { frame, .. } => match Response::decode(frame)? {
                    response if response == Response::sign_of_life() => {}
                    Response { result: Ok(_), .. } => self.unanswered -= 1,
                    Response { result, .. } => bail!("the server has answered {result:?}"),
                },
                Event::Down { error, .. } => bail!("the link has failed: {error}"),
                _ => {}
            }
        }
        Ok(())
    }
}
