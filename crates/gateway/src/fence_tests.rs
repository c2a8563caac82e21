//! What sessions do across a fence (H24). The test plays the watcher and the disk.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stonework_client::disk::{Attachment, Error, Reply, Request};
use stonework_control::{AttachmentId, Capability, OpenAttachment};
use stonework_map::*;
use stonework_nbd::TlsPolicy;
use stonework_nbd::wire::{CMD_READ, CMD_TRIM, CMD_WRITE, REQUEST_MAGIC};

use crate::budget::{Account, Budget, MAX_WRITES};
use crate::connections::{Connections, Source};
use crate::disconnects::Path;
use crate::exports::{Export, Exports};
use crate::session::{RequestTicket, Session, SessionContext};
use crate::socket::{Socket, Stream};

const FIRST: u32 = 5;

fn credentials(access: Access, generation: u32) -> Credentials {
    fn sign<T: Record>(record: T) -> Verified<T> {
        let key = NodeKey::from_seed([9; 32]);
        Signed::new(record, &key).verify(&key.public()).unwrap()
    }
    let volume = Volume {
        id: VolumeId(1),
        revision: 1,
        size_bytes: 1 << 30,
        block_bytes: 4096,
        code: Code::default(),
        groups: vec![GroupId(1)],
        generation: Generation(generation),
        read_generation: Generation(generation),
        limits: Limits::default(),
        deleted: false,
        keeps_data: false,
        spared: Vec::new(),
        naming: Default::default(),
    };
    let grant = Grant {
        id: GrantId(generation.into()),
        client: NodeKey::from_seed([1; 32]).public(),
        volume: volume.id,
        access,
        generation: volume.generation,
        is_steward: false,
        attachment: None,
    };
    Credentials {
        volume: sign(volume),
        grant: sign(grant),
        groups: Vec::new(),
    }
}

struct Gateway {
    budget: Arc<Budget>,
    context: Arc<SessionContext>,
    export: Arc<Export>,
}

impl Gateway {
    fn new(access: Access) -> Self {
        let budget = Budget::new(16 << 20, 32 << 20);
        let exports = Arc::new(Exports::new(budget.clone(), Path::Direct, vec!["v".into()]));
        let (attachment, credentials) = (AttachmentId(1), credentials(access, FIRST));
        let opened = OpenAttachment {
            attachment,
            name: "v".into(),
            capability: Capability::derive(&NodeKey::from_seed([9; 32]), VolumeId(1), attachment),
            revision: 1,
            is_standby: false,
            is_closed: true,
            collection: 0,
            credentials: credentials.clone(),
        };
        let export = exports.insert(&opened, Attachment::new(credentials));
        let context = Arc::new(SessionContext {
            exports,
            tls: None,
            tls_policy: TlsPolicy::Off,
            wait_for_room: Duration::ZERO,
        });
        Self {
            budget,
            context,
            export,
        }
    }

    fn connect(&self) -> Guest {
        let (client, server) = UnixStream::pair().unwrap();
        for stream in [&client, &server] {
            stream.set_nonblocking(true).unwrap();
        }
        let poll = mio::Poll::new().unwrap();
        let permit = Arc::<Connections>::default().admit(0, Source::SharedSocket);
        let stream = Stream::Unix(mio::net::UnixStream::from_std(server));
        let socket = Socket::register(stream, poll.registry(), permit.token).unwrap();
        let mut guest = Guest {
            session: Session::new(socket, permit, &self.context, Instant::now()),
            context: self.context.clone(),
            poll,
            client,
        };
        guest.send(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x01v");
        assert!(guest.has_output());
        guest
    }

    fn fence(&self) {
        self.export.opening.attachment().end(Error::Fenced);
    }

    fn reopen(&self, generation: u32) -> bool {
        let next = Attachment::new(credentials(Access::Exclusive, generation));
        self.export.opening.try_resume(&next)
    }
}

/// A request that a session has handed to the disk.
struct Started {
    generation: u32,
    request: Request,
    ticket: RequestTicket,
}

struct Guest {
    session: Session,
    context: Arc<SessionContext>,
    poll: mio::Poll,
    client: UnixStream,
}

impl Guest {
    fn turn(&mut self) -> Vec<Started> {
        let mut events = mio::Events::with_capacity(8);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|it| self.session.handle_event(it));

        let mut started = Vec::new();
        let mut start = |attachment: &Attachment, request, ticket| {
            let generation = attachment.credentials().grant.generation.0;
            started.push(Started {
                generation,
                request,
                ticket,
            });
        };
        let now = Instant::now();
        self.session.receive(&self.context, now, &mut start);
        self.session.send(&self.context, now);
        started
    }

    fn send(&mut self, bytes: &[u8]) -> Vec<Started> {
        self.client.write_all(bytes).unwrap();
        [(); 3].iter().flat_map(|()| self.turn()).collect()
    }

    fn request(&mut self, command: u16, offset: u64, length: u32, data: &[u8]) -> Vec<Started> {
        let head = [REQUEST_MAGIC, command.into()].map(u32::to_be_bytes);
        let place = [0, offset].map(u64::to_be_bytes);
        let (head, place) = (head.as_flattened(), place.as_flattened());
        self.send(&[head, place, &length.to_be_bytes(), data].concat())
    }

    fn write(&mut self, offset: u64) -> Vec<Started> {
        self.request(CMD_WRITE, offset, 512, &[7; 512])
    }

    fn finish(&mut self, requests: Vec<Started>, result: Result<Reply, Error>) -> Vec<Started> {
        assert!(!requests.is_empty());
        for Started { ticket, .. } in requests {
            self.session.finish(ticket, result.clone(), Instant::now());
        }
        self.turn()
    }

    fn interrupt(&mut self, requests: Vec<Started>) {
        assert!(self.finish(requests, Err(Error::Fenced)).is_empty());
    }

    fn has_output(&mut self) -> bool {
        self.client.read(&mut [0; 4096]).is_ok_and(|it| it > 0)
    }

    fn assert_hung_up_on(&mut self) {
        assert!(self.turn().is_empty(), "a request was repeated");
        assert!(self.session.is_finished() && !self.has_output());
    }
}

#[test]
fn an_interrupted_write_is_repeated_in_the_new_generation_and_a_later_one_waits_for_it() {
    let gateway = Gateway::new(Access::Exclusive);
    let (mut guest, mut other) = (gateway.connect(), gateway.connect());
    let first = guest.write(0);
    assert_eq!(first[0].generation, FIRST);
    gateway.fence();
    // The gateway may have lost the volume, so not even a success is passed on.
    assert!(guest.finish(first, Ok(Reply::Done)).is_empty() && !guest.has_output());

    assert!(gateway.reopen(FIRST + 2));
    let second = guest.turn();
    assert!(second[0].generation == FIRST + 2 && second[0].request.bytes() == (0..512));
    assert!(other.write(511).is_empty() && guest.turn().is_empty() && other.turn().is_empty());
    assert!(guest.finish(second, Ok(Reply::Done)).is_empty() && guest.has_output());
    assert_eq!(other.turn()[0].generation, FIRST + 2);
}

#[test]
fn nothing_is_repeated_if_another_holder_can_have_had_a_generation() {
    for generation in [FIRST - 2, FIRST, FIRST + 1, FIRST + 3, FIRST + 2050] {
        let gateway = Gateway::new(Access::Exclusive);
        let mut guest = gateway.connect();
        let write = guest.write(0);
        gateway.fence();
        guest.interrupt(write);
        assert!(!gateway.reopen(generation) && guest.turn().is_empty());

        gateway.export.opening.end(Error::Closed);
        assert!(!gateway.reopen(FIRST + 2));
        guest.assert_hung_up_on();
    }
}

#[test]
fn only_a_holder_that_was_fenced_is_resumed() {
    let gateway = Gateway::new(Access::Exclusive);
    assert!(!gateway.reopen(FIRST + 2));
    gateway.export.opening.attachment().end(Error::Refused);
    assert!(!gateway.reopen(FIRST + 2));

    let gateway = Gateway::new(Access::Shared);
    gateway.fence();
    assert!(!gateway.reopen(FIRST + 2));
}

/// A reader may have seen the first copy, and then the trim.
#[test]
fn a_write_is_not_repeated_over_a_trim_that_has_ended_beside_it() {
    let gateway = Gateway::new(Access::Exclusive);
    let (mut guest, mut other) = (gateway.connect(), gateway.connect());
    let write = guest.write(512);
    other.request(CMD_TRIM, 0, 4096, &[]);
    guest.turn();
    let trim = other.turn();
    other.finish(trim, Ok(Reply::Done));
    assert!(other.has_output());

    gateway.fence();
    guest.interrupt(write);
    assert!(gateway.reopen(FIRST + 2));
    guest.assert_hung_up_on();
}

#[test]
fn a_departed_clients_write_is_not_repeated_and_gives_its_room_back() {
    let gateway = Gateway::new(Access::Exclusive);
    let room_bytes = gateway.export.account.room_bytes();
    let mut guest = gateway.connect();
    let write = guest.write(0);
    gateway.fence();
    guest.interrupt(write);
    assert!(gateway.export.account.room_bytes() < room_bytes);

    guest.client.shutdown(std::net::Shutdown::Both).unwrap();
    guest.turn();
    assert!(gateway.reopen(FIRST + 2));
    guest.assert_hung_up_on();
    assert_eq!(gateway.export.account.room_bytes(), room_bytes);
}

/// N980.
#[test]
fn a_volume_that_is_full_of_writes_takes_more_only_from_a_connection_that_has_none() {
    let gateway = Gateway::new(Access::Exclusive);
    let (mut guest, mut idle) = (gateway.connect(), gateway.connect());
    assert!(idle.request(CMD_READ, 0, 512, &[]).len() == 1);
    gateway.export.account.adjust_writes(0, MAX_WRITES - 1);
    let first = guest.write(0);
    assert!(first.len() == 1 && guest.write(512).is_empty());

    let own = idle.write(1024);
    assert!(own.len() == 1 && guest.turn().is_empty());
    assert_eq!(guest.finish(first, Ok(Reply::Done)).len(), 1);
}

#[test]
fn of_a_write_in_parts_only_the_interrupted_part_is_repeated() {
    let gateway = Gateway::new(Access::Exclusive);
    let mut guest = gateway.connect();
    // Other volumes have taken all the room.
    Account::new(gateway.budget.clone()).adjust(0, 48 << 20);

    let first = guest.request(CMD_WRITE, 0, 3 * 4096, &[7; 3 * 4096]);
    let second = guest.finish(first, Ok(Reply::Done));
    gateway.fence();
    guest.interrupt(second);
    assert!(gateway.reopen(FIRST + 2));

    let mut part = guest.turn();
    for bytes in [4096..8192, 8192..12288] {
        assert!(part[0].request.bytes() == bytes && !guest.has_output());
        part = guest.finish(part, Ok(Reply::Done));
    }
    assert!(guest.has_output());
}
