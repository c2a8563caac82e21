//! What sessions do across a fence (H24), and on full disks. The test plays the watcher and the disk.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use socket2::{Domain, SockFilter, SockRef, Type};
use stonework_client::disk::{Attachment, Data, Error, Reply, Request};
use stonework_control::{AttachmentId, Capability, OpenAttachment};
use stonework_map::*;
use stonework_nbd::TlsPolicy;
use stonework_nbd::wire::{CMD_DISC, CMD_READ, CMD_TRIM, CMD_WRITE, REQUEST_MAGIC};

use crate::budget::{Account, Budget, MAX_WRITES};
use crate::connections::{Connections, Source};
use crate::disconnects::Path;
use crate::exports::{Export, Exports, Lookup};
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
        Self::with_path(access, Path::Direct)
    }

    fn with_path(access: Access, path: Path) -> Self {
        Self::with_budget(access, path, Budget::new(16 << 20, 32 << 20))
    }

    fn with_budget(access: Access, path: Path, budget: Arc<Budget>) -> Self {
        let exports = Arc::new(Exports::new(budget.clone(), vec!["v".into()]));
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
        let export = exports.insert(&opened, Attachment::new(credentials), None);
        let context = Arc::new(SessionContext {
            exports,
            tls: None,
            tls_policy: TlsPolicy::Off,
            behind_proxy: Some(path == Path::Proxied),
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
        let stream = Stream::Unix(mio::net::UnixStream::from_std(server));
        self.open(client.into(), stream, None)
    }

    /// The client's host takes only a few KiB that the client has not read.
    fn connect_by_tcp(&self, send_buffer_bytes: usize) -> Guest {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = socket2::Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        client.set_recv_buffer_size(4096).unwrap();
        client
            .connect(&listener.local_addr().unwrap().into())
            .unwrap();
        let client = TcpStream::from(client);
        let (server, _) = listener.accept().unwrap();
        client.set_nodelay(true).unwrap();
        SockRef::from(&server)
            .set_send_buffer_size(send_buffer_bytes)
            .unwrap();
        for stream in [&client, &server] {
            stream.set_nonblocking(true).unwrap();
        }
        let far_end = server.try_clone().unwrap();
        let stream = Stream::tcp(mio::net::TcpStream::from_std(server));
        self.open(client.into(), stream, Some(far_end))
    }

    fn open(&self, client: socket2::Socket, stream: Stream, far_end: Option<TcpStream>) -> Guest {
        let poll = mio::Poll::new().unwrap();
        let permit = Arc::<Connections>::default().admit(0, Source::SharedSocket);
        let socket = Socket::register(stream, poll.registry(), permit.token).unwrap();
        let mut guest = Guest {
            session: Session::new(socket, permit, &self.context, Instant::now()),
            context: self.context.clone(),
            poll,
            client,
            far_end,
            skipped: Duration::ZERO,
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
    client: socket2::Socket,
    /// Over TCP, this shows when the client's bytes have arrived.
    far_end: Option<TcpStream>,
    /// How far the session's clock is ahead.
    skipped: Duration,
}

/// Fails a test that would otherwise hang.
fn repeat_until(goal: &str, mut step: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !step() {
        assert!(Instant::now() < deadline, "waited in vain until {goal}");
    }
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
        let now = Instant::now() + self.skipped;
        self.session.receive(&self.context, now, &mut start);
        self.session.send(&self.context, now);
        started
    }

    fn send(&mut self, bytes: &[u8]) -> Vec<Started> {
        self.client.write_all(bytes).unwrap();
        repeat_until("the client's bytes have arrived", || {
            (self.far_end.as_ref()).is_none_or(|it| it.peek(&mut [0]).is_ok())
        });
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
            self.session
                .finish(ticket, result.clone(), Instant::now() + self.skipped);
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

    guest.client.shutdown(Shutdown::Both).unwrap();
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

/// N1140.
#[test]
fn a_write_is_unwanted_once_its_client_has_gone_and_is_awaited_and_holds_up_until_it_ends() {
    for says_goodbye in [false, true] {
        let gateway = Gateway::new(Access::Exclusive);
        let mut old = gateway.connect();
        let write = old.write(0);
        if says_goodbye {
            old.request(CMD_DISC, 0, 0, &[]);
        }
        old.client.shutdown(Shutdown::Write).unwrap();
        old.turn();
        assert!(!write[0].ticket.is_unwanted());

        let mut new = gateway.connect();
        assert!(new.request(CMD_READ, 4096, 512, &[]).is_empty());
        old.turn();
        assert!(write[0].ticket.is_unwanted() && new.turn().is_empty());

        old.finish(write, Err(Error::Full));
        assert_eq!(old.has_output(), says_goodbye);
        assert_eq!(new.turn().len(), 1);
    }
}

#[test]
fn the_write_of_a_client_that_is_still_there_is_not_unwanted() {
    let gateway = Gateway::new(Access::Exclusive);
    let mut old = gateway.connect();
    let write = old.write(0);
    let mut new = gateway.connect();
    assert!(new.request(CMD_READ, 4096, 512, &[]).is_empty());
    assert!(!write[0].ticket.is_unwanted());
    old.turn();
    assert!(new.turn().len() == 1 && !write[0].ticket.is_unwanted());
}

#[test]
fn behind_a_proxy_an_older_connection_is_hung_up_on_rather_than_refused_early() {
    let gateway = Gateway::with_path(Access::Exclusive, Path::Proxied);
    let mut old = gateway.connect();
    let write = old.write(0);
    let mut new = gateway.connect();
    assert!(new.request(CMD_READ, 4096, 512, &[]).is_empty());
    old.turn();
    assert!(write[0].ticket.is_unwanted());

    old.finish(write, Err(Error::Full));
    old.assert_hung_up_on();
    assert_eq!(new.turn().len(), 1);
}

#[test]
fn behind_a_proxy_the_newest_connections_write_is_not_unwanted() {
    let gateway = Gateway::with_path(Access::Exclusive, Path::Proxied);
    let (mut old, mut new) = (gateway.connect(), gateway.connect());
    let write = new.write(0);
    assert!(old.request(CMD_READ, 4096, 512, &[]).is_empty());
    new.turn();
    assert!(!write[0].ticket.is_unwanted());
}

/// Returns a new connection, whose read has waited for 30 s.
fn wait_behind_a_client_that_takes_nothing(gateway: &Gateway, old: &mut Guest) -> Guest {
    let read = old.request(CMD_READ, 1 << 20, 128 << 10, &[]);
    let mut data = Data::default();
    data.0.push(vec![0; 128 << 10].into());
    old.finish(read, Ok(Reply::Read { data, rounds: 1 }));

    let mut new = gateway.connect();
    assert!(new.request(CMD_READ, 8192, 512, &[]).is_empty());
    for _ in 0..3 {
        old.skipped += Duration::from_secs(10);
        old.turn();
    }
    new
}

/// N1141.
#[test]
fn a_client_that_answers_again_after_its_write_was_unwanted_is_hung_up_on_at_once() {
    let gateway = Gateway::new(Access::Exclusive);
    let mut old = gateway.connect_by_tcp(1 << 20);
    let (first, _second) = (old.write(0), old.write(4096));
    let mut new = wait_behind_a_client_that_takes_nothing(&gateway, &mut old);
    assert!(first[0].ticket.is_unwanted());

    repeat_until("the new connection's read has started", || {
        let has_started = !new.turn().is_empty();
        if !has_started {
            old.has_output();
            old.turn();
        }
        has_started
    });
    old.finish(first, Err(Error::Full));
    assert!(!old.session.is_connected(), "it has had ENOSPC, or hangs");
}

/// N1143.
#[test]
fn a_write_is_unwanted_though_its_socket_has_no_room_for_a_probe() {
    let gateway = Gateway::new(Access::Exclusive);
    let mut old = gateway.connect_by_tcp(4096);
    let write = old.write(0);
    let _new = wait_behind_a_client_that_takes_nothing(&gateway, &mut old);
    assert!(write[0].ticket.is_unwanted());
}

/// N1144.
#[test]
fn a_silent_clients_write_is_unwanted_only_while_another_connection_still_waits() {
    let gateway = Gateway::new(Access::Exclusive);
    let mut old = gateway.connect_by_tcp(4096);
    let write = old.write(0);
    let mut new = wait_behind_a_client_that_takes_nothing(&gateway, &mut old);
    new.client.shutdown(Shutdown::Both).unwrap();
    new.turn();
    old.turn();
    assert!(new.session.is_finished() && !write[0].ticket.is_unwanted());

    let [mut staying, mut leaving] = [(); 2].map(|()| gateway.connect());
    for guest in [&mut staying, &mut leaving] {
        assert!(guest.request(CMD_READ, 8192, 512, &[]).is_empty());
    }
    drop(leaving);
    assert!(write[0].ticket.is_unwanted());
}

/// N1260. The successor was let in while the host still answered, and overlaps none of its writes.
#[test]
#[should_panic(expected = "a dead host's writes leave its successor one at a time")]
fn a_dead_hosts_stalled_writes_do_not_limit_its_successor() {
    let budget = Budget::new(256 << 20, 32 << 20);
    let gateway = Gateway::with_budget(Access::Exclusive, Path::Direct, budget);
    let let_in = |guest: &mut Guest, others: &mut [Guest], offset| {
        let mut started = guest.write(offset);
        while started.is_empty() {
            others.iter_mut().for_each(|it| drop(it.turn()));
            started = guest.turn();
        }
        started
    };
    let (mut old, mut stalled) = (Vec::new(), Vec::new());
    for first in (0..MAX_WRITES as u64).step_by(1024) {
        let mut guest = gateway.connect_by_tcp(1 << 20);
        let writes = (first..first + 1024).flat_map(|it| let_in(&mut guest, &mut old, it * 512));
        stalled.push(writes.collect::<Vec<_>>());
        old.push(guest);
    }
    let mut new = gateway.connect();
    let _first = let_in(&mut new, &mut old, 1 << 29);

    let drop_all = [SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)];
    for guest in &old {
        guest.client.attach_filter(&drop_all).unwrap();
    }
    let mut second = new.write((1 << 29) + 4096);
    for _ in 0..6 {
        for (guest, writes) in old.iter_mut().zip(&mut stalled) {
            guest.skipped += Duration::from_secs(10);
            guest.turn();
            if writes.first().is_some_and(|it| it.ticket.is_unwanted()) {
                guest.finish(std::mem::take(writes), Err(Error::Full));
            }
        }
        new.skipped += Duration::from_secs(10);
        second.extend(new.turn());
    }
    assert!(
        !second.is_empty(),
        "a dead host's writes leave its successor one at a time"
    );
}

/// N1263.
#[test]
fn a_name_that_two_volumes_have_is_listed_once() {
    let exports = &Gateway::new(Access::Exclusive).context.exports;
    let list = [1, 2].map(|number| {
        let (id, volume) = (AttachmentId(number), VolumeId(number));
        stonework_control::Attachment {
            id,
            volume,
            name: "v".into(),
            capability: Capability::derive(&NodeKey::from_seed([9; 32]), volume, id),
            access: Access::Exclusive,
            is_standby: false,
            revision: 1,
            is_closed: true,
            collection: 0,
            is_unopened: false,
        }
    });
    exports.replace(&list, |_| None);
    assert_eq!(exports.names(None).unwrap(), ["v"]);
}

/// N1263. The name's one entry in the list must not lead a client to either of the two.
#[test]
fn a_name_that_two_volumes_have_opens_neither() {
    let exports = &Gateway::new(Access::Exclusive).context.exports;
    let Lookup::Open(export) = exports.find("v", None) else {
        panic!("the volume is not open");
    };
    let list = [1, 2].map(|number| {
        let (id, volume) = (AttachmentId(number), VolumeId(number));
        stonework_control::Attachment {
            id,
            volume,
            name: "v".into(),
            capability: Capability::derive(&NodeKey::from_seed([9; 32]), volume, id),
            access: Access::Exclusive,
            is_standby: false,
            revision: 1,
            is_closed: true,
            collection: 0,
            is_unopened: false,
        }
    });
    let is_open = |name: &str, only| matches!(exports.find(name, only), Lookup::Open(_));
    for open in &list {
        exports.replace(&list, |id| (id == open.id).then(|| export.clone()));
        assert_eq!(exports.names(None).unwrap(), ["v"]);
        assert!(exports.names(Some(open.id)).unwrap().is_empty());
        for only in [None, Some(open.id)] {
            assert!(!is_open("v", only) && !is_open("", only));
            assert!(is_open(&open.capability.export_name(), only));
        }
    }
}
