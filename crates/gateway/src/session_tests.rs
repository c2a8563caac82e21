//! What sessions do when their attachment ends, when they move, and on full disks. The test plays the watcher and the disk.

mod endings;
mod sharers;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use socket2::{Domain, SockFilter, SockRef, Type};
use stonework_client::{Data, Error, Helpers, Reply, Request, Uplink};
use stonework_control::{Attachment, AttachmentId, Capability, ManagerAddress, ManagerClient};
use stonework_map::*;
use stonework_nbd::TlsPolicy;
use stonework_nbd::wire::{CMD_DISC, CMD_READ, CMD_WRITE, REQUEST_MAGIC};

use crate::budget::{Account, Budget, MAX_WRITES};
use crate::connections::{Connections, Source};
use crate::disconnects::Path;
use crate::exports::{Export, Exports, Lookup};
use crate::session::{RequestTicket, Session, SessionContext};
use crate::sharers::Sharers;
use crate::socket::{Socket, Stream};
use crate::worker_handle::WorkerHandle;

fn manager_key() -> NodeKey {
    NodeKey::from_seed([9; 32])
}

fn listed(number: u64) -> Attachment {
    let (id, volume) = (AttachmentId(number), VolumeId(number));
    Attachment {
        id,
        volume,
        name: "v".into(),
        capability: Capability::derive(&manager_key(), volume, id),
        access: Access::Exclusive,
        is_standby: false,
        snapshot: None,
        news: 1,
        is_unopened: false,
        size_bytes: 0,
        reconnect_below_bytes: 0,
        proof: stonework_control::Proof {
            node: "a".into(),
            role: stonework_control::Role::Gateway,
            revision: 1,
            tag: [2; 32],
        },
    }
}

/// An attachment of a worker that never runs.
fn attachment() -> stonework_client::Attachment {
    let key = manager_key();
    let seat = LogSeat {
        server: ServerId(1),
        start: Start::default(),
    };
    let volume = Volume {
        id: VolumeId(1),
        revision: 1,
        size_bytes: 1 << 30,
        block_bytes: 4096,
        code: Code::default(),
        limits: Limits::default(),
        generation: Generation(1),
        user: None,
        last_writer: Incarnation::default(),
        log: Log {
            id: LogId::default(),
            members: vec![seat; 6],
            quota_bytes: 0,
            is_fenced: false,
            lost_members: Default::default(),
            reseating: Default::default(),
            sharing: None,
        },
        mark: Mark::default(),
        view: View::default(),
        pins: Vec::new(),
        shares: vec![Share {
            group: GroupId(1),
            epoch: Epoch(1),
            quota_parts: 0,
            pinned: Default::default(),
        }],
        ancestry: Default::default(),
        is_deleted: false,
        trashed_at_seconds: None,
        grants: Default::default(),
        name: "v".into(),
        keys: Vec::new(),
    };
    let credentials = Credentials {
        volume: Signed::new(volume, &key).verify(&key.public()).unwrap(),
        groups: Vec::new(),
        endpoints: Vec::new(),
        demands: Demands::default(),
        grant: None,
        keys: Vec::new(),
    };

    let address = ManagerAddress {
        addresses: Vec::new(),
        key: key.public(),
    };
    let manager = ManagerClient::new(key.clone(), address);
    let uplink = Uplink::new(&Helpers::start().unwrap(), key, manager);
    let (worker, _) = WorkerHandle::new(&uplink, 0, Default::default()).unwrap();
    let attachment = worker.mailbox.open(&listed(1), credentials);
    attachment.note_claim();
    attachment
}

struct Gateway {
    budget: Arc<Budget>,
    context: Arc<SessionContext>,
    export: Arc<Export>,
}

impl Gateway {
    fn new() -> Self {
        Self::with_path(Path::Direct)
    }

    fn with_path(path: Path) -> Self {
        Self::with_budget(path, Budget::new(16 << 20, 32 << 20))
    }

    fn with_budget(path: Path, budget: Arc<Budget>) -> Self {
        Self::with_sharers(path, budget, None)
    }

    fn with_sharers(path: Path, budget: Arc<Budget>, sharers: Option<Arc<Sharers>>) -> Self {
        let exports = Arc::new(Exports::new(budget.clone(), vec!["v".into()]));
        let export = exports.make(attachment(), 0, sharers, Default::default());
        exports.offer(&listed(1), &export);
        let context = Arc::new(SessionContext {
            exports,
            tls: None,
            tls_policy: TlsPolicy::Off,
            behind_proxy: Some(path == Path::Proxied),
            sharers_are_fenced: true,
            wait_for_room: Duration::ZERO,
        });
        Self {
            budget,
            context,
            export,
        }
    }

    fn connect(&self) -> Guest {
        self.connect_to(0, &[])
    }

    /// The client sends the bytes `behind` together with its choice of the volume.
    fn connect_to(&self, worker: usize, behind: &[u8]) -> Guest {
        let (client, server) = UnixStream::pair().unwrap();
        for stream in [&client, &server] {
            stream.set_nonblocking(true).unwrap();
        }
        let stream = Stream::Unix(mio::net::UnixStream::from_std(server));
        self.open(client.into(), stream, None, worker, behind)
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
        self.open(client.into(), stream, Some(far_end), 0, &[])
    }

    fn open(
        &self,
        client: socket2::Socket,
        stream: Stream,
        far_end: Option<TcpStream>,
        worker: usize,
        behind: &[u8],
    ) -> Guest {
        let poll = mio::Poll::new().unwrap();
        let permit = Arc::<Connections>::default().admit(worker, Source::SharedSocket);
        let socket = Socket::register(stream, poll.registry(), permit.token).unwrap();
        let mut guest = Guest {
            session: Session::new(socket, permit, worker, &self.context, Instant::now()),
            context: self.context.clone(),
            poll,
            client,
            far_end,
            skipped: Duration::ZERO,
            is_open: false,
        };
        let choice = b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x01v";
        assert!(guest.send(&[choice, behind].concat()).is_empty());
        guest.is_open = guest.has_output() && guest.session.attachment().is_some();
        assert!(guest.is_open || self.export.sharers.is_some());
        guest
    }
}

/// A request that a session has handed to the disk.
struct Started {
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
    /// Whether its choice of the volume was granted at once.
    is_open: bool,
}

fn encode(command: u16, offset: u64, length: u32, data: &[u8]) -> Vec<u8> {
    let head = [REQUEST_MAGIC, command.into()].map(u32::to_be_bytes);
    let place = [0, offset].map(u64::to_be_bytes);
    [
        head.as_flattened(),
        place.as_flattened(),
        &length.to_be_bytes(),
        data,
    ]
    .concat()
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
        let mut start = |ticket: RequestTicket| {
            let request = ticket.request.clone();
            started.push(Started { request, ticket });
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
        self.send(&encode(command, offset, length, data))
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

    fn has_output(&mut self) -> bool {
        self.client.read(&mut [0; 4096]).is_ok_and(|it| it > 0)
    }

    fn assert_hung_up_on(&mut self) {
        assert!(self.turn().is_empty(), "a request was started");
        assert!(self.session.is_finished() && !self.has_output());
    }
}

#[test]
fn a_request_gets_no_reply_once_its_attachment_has_ended_and_gives_its_room_back() {
    for result in [Ok(Reply::Done), Err(Error::Fenced)] {
        let gateway = Gateway::new();
        let room_bytes = gateway.export.account.room_bytes();
        let mut guest = gateway.connect();
        let write = guest.write(0);
        assert!(gateway.export.account.room_bytes() < room_bytes);

        gateway.export.attachment.end(Error::Fenced);
        guest.finish(write, result);
        guest.assert_hung_up_on();
        assert_eq!(gateway.export.account.room_bytes(), room_bytes);
    }
}

#[test]
fn a_session_starts_no_request_until_it_has_moved_to_its_volumes_worker() {
    let gateway = Gateway::new();
    let mut guest = gateway.connect_to(1, &encode(CMD_READ, 0, 512, &[]));
    assert_eq!(guest.session.destination(), Some(0));
    guest.session.leave(guest.poll.registry());
    assert!(guest.write(4096).is_empty());

    guest.poll = mio::Poll::new().unwrap();
    guest.session.arrive(0, guest.poll.registry());
    let started: Vec<_> = guest.turn().iter().map(|it| it.request.bytes()).collect();
    assert_eq!(started, [0..512, 4096..4608]);
}

#[test]
fn a_session_that_winds_down_answers_what_it_has_in_hand_and_takes_no_more() {
    let gateway = Gateway::new();
    let mut guest = gateway.connect();
    let write = guest.write(0);
    guest.session.wind_down();
    assert!(guest.write(4096).is_empty() && guest.session.is_connected());

    assert!(guest.finish(write, Ok(Reply::Done)).is_empty() && guest.has_output());
    guest.assert_hung_up_on();
}

#[test]
fn a_volume_that_is_full_of_writes_takes_more_only_from_a_connection_that_has_none() {
    let gateway = Gateway::new();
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
fn a_write_for_which_there_is_no_room_is_taken_in_parts() {
    let gateway = Gateway::new();
    let mut guest = gateway.connect();
    // Other volumes have taken all the room.
    Account::new(gateway.budget.clone()).adjust(0, 48 << 20);

    let mut part = guest.request(CMD_WRITE, 0, 3 * 4096, &[7; 3 * 4096]);
    for bytes in [0..4096, 4096..8192, 8192..12288] {
        assert!(part[0].request.bytes() == bytes && !guest.has_output());
        part = guest.finish(part, Ok(Reply::Done));
    }
    assert!(guest.has_output());
}

#[test]
#[should_panic(expected = "a read waits behind one stalled write")]
fn a_read_overtakes_a_stalled_write_in_parts() {
    let gateway = Gateway::new();
    let mut guest = gateway.connect();
    Account::new(gateway.budget.clone()).adjust(0, 48 << 20);
    assert_eq!(guest.request(CMD_WRITE, 0, 8192, &[7; 8192]).len(), 1);
    let read = guest.request(CMD_READ, 1 << 20, 512, &[]);
    assert!(!read.is_empty(), "a read waits behind one stalled write");
}

#[test]
fn a_write_is_unwanted_once_its_client_has_gone_and_is_awaited_and_holds_up_until_it_ends() {
    for says_goodbye in [false, true] {
        let gateway = Gateway::new();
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
    let gateway = Gateway::new();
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
    let gateway = Gateway::with_path(Path::Proxied);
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
    let gateway = Gateway::with_path(Path::Proxied);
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

#[test]
fn a_client_that_answers_again_after_its_write_was_unwanted_is_hung_up_on_at_once() {
    let gateway = Gateway::new();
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

#[test]
fn a_write_is_unwanted_though_its_socket_has_no_room_for_a_probe() {
    let gateway = Gateway::new();
    let mut old = gateway.connect_by_tcp(4096);
    let write = old.write(0);
    let _new = wait_behind_a_client_that_takes_nothing(&gateway, &mut old);
    assert!(write[0].ticket.is_unwanted());
}

#[test]
fn a_silent_clients_write_is_unwanted_only_while_another_connection_still_waits() {
    let gateway = Gateway::new();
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

/// The successor was let in while the host still answered, and overlaps none of its writes.
#[test]
fn a_dead_hosts_stalled_writes_do_not_limit_its_successor() {
    let budget = Budget::new(256 << 20, 32 << 20);
    let gateway = Gateway::with_budget(Path::Direct, budget);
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

#[test]
fn a_second_byte_follows_a_probe_that_has_no_answer() {
    let gateway = Gateway::new();
    let mut first = gateway.connect_by_tcp(1 << 20);
    let stalled = first.write(0);
    assert_eq!(stalled.len(), 1);
    let drop_all = [SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)];
    first.client.attach_filter(&drop_all).unwrap();

    let mut second = gateway.connect();
    assert!(second.write(4096).is_empty());
    (0..10).for_each(|_| drop(first.turn()));

    // The kernel sends both again, and the session has no further turn.
    first.client.detach_filter().unwrap();
    let mut received_bytes = 0;
    repeat_until("two bytes have come", || {
        received_bytes += first.client.read(&mut [0; 16]).unwrap_or(0);
        received_bytes >= 2
    });
    assert_eq!(received_bytes, 2);
}

#[test]
fn a_name_that_two_volumes_have_is_listed_once() {
    let exports = &Gateway::new().context.exports;
    let list = [1, 2].map(listed);
    exports.replace(&list, |_| None);
    assert_eq!(exports.names(None).unwrap(), ["v"]);
}

/// The name's one entry in the list must not lead a client to either of the two.
#[test]
fn a_name_that_two_volumes_have_opens_neither() {
    let exports = &Gateway::new().context.exports;
    let Lookup::Open(export) = exports.find("v", None) else {
        panic!("the volume is not open");
    };
    let list = [1, 2].map(listed);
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
