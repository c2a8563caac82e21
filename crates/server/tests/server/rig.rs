//! One real server in this process, a manager that admits it and repeats its commands, and callers that send what they
//! are told.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use stonework_control::message;
use stonework_control::{HeartbeatReport, ManagerAddress, ManagerCommands, create_key};
use stonework_map::*;
use stonework_net::{Connection, Error, tls};
use stonework_server::{Config, Server};
use stonework_wire::{self as wire, Body, Priority, Refusal, Reply, Request, Response, Shown};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const VOLUME: VolumeId = VolumeId(1);
pub const GROUP: GroupId = GroupId(1);
pub const LOG: LogId = LogId(1);

pub fn key(seed: u8) -> NodeKey {
    NodeKey::from_seed([seed; 32])
}

pub fn manager_key() -> NodeKey {
    key(200)
}

pub struct Rig {
    pub config: Config,
    pub key: NodeKey,
    pub address: String,
    /// Bound, and not accepted from until the manager is started.
    manager: Option<TcpListener>,
    shutdown: Arc<AtomicBool>,
    thread: Option<JoinHandle<Result<(), stonework_server::Error>>>,
    _directory: TempDir,
}

impl Rig {
    pub fn start(configure: impl FnOnce(&mut Config)) -> Self {
        let directory = TempDir::new().unwrap();
        let key_file = directory.path().join("key");
        let data_dir = directory.path().join("data");
        let key = create_key(&key_file).unwrap();
        let manager = TcpListener::bind("127.0.0.1:0").unwrap();
        let addresses = vec![manager.local_addr().unwrap().to_string()];
        let listen = ([127, 0, 0, 1], 0).into();
        let mut config = Config::new(
            key_file,
            listen,
            data_dir,
            ManagerAddress {
                addresses,
                key: manager_key().public(),
            },
        );
        configure(&mut config);
        let mut rig = Self {
            config,
            key,
            address: String::new(),
            manager: Some(manager),
            shutdown: Arc::default(),
            thread: None,
            _directory: directory,
        };
        rig.start_server();
        rig
    }

    fn start_server(&mut self) {
        self.shutdown = Arc::default();
        let (config, shutdown) = (self.config.clone(), self.shutdown.clone());
        let (sender, address) = channel();
        self.thread = Some(std::thread::spawn(move || {
            let server = Server::start(config)?;
            sender.send(server.address().to_string()).unwrap();
            server.run(&shutdown)
        }));
        self.address = address.recv().expect("the server did not start");
    }

    fn stop_server(&mut self) {
        self.shutdown.store(true, Ordering::Relaxed);
        let ending = self.thread.take().unwrap().join();
        assert!(
            matches!(ending, Ok(Ok(()))) || std::thread::panicking(),
            "the server ended with {ending:?}"
        );
    }

    /// The new server can open the store only if the old one has let go of all of it.
    pub fn restart(&mut self) {
        self.stop_server();
        self.start_server();
    }

    /// Starts the manager, which answers every report with `commands`.
    pub fn start_manager(&mut self, commands: ManagerCommands) -> Reports {
        let listener = self.manager.take().unwrap();
        let (sender, reports) = channel();
        std::thread::spawn(move || {
            for stream in listener.incoming() {
                let config = tls::server_config(&manager_key(), message::PROTOCOL);
                let link = Connection::accept(stream.unwrap(), config, TIMEOUT);
                if link
                    .and_then(|link| answer_reports(link, &commands, &sender))
                    .is_ok()
                {
                    return;
                }
            }
        });
        Reports(reports)
    }

    /// Takes the data directory from the running server, and waits until that has noticed.
    pub fn lose_disk(&self) {
        let mut caller = self.client(99);
        let data_dir = &self.config.data_dir;
        std::fs::rename(data_dir, data_dir.with_file_name("gone")).unwrap();
        caller.assert_dropped();
    }

    pub fn dial(&self, key: &NodeKey) -> Caller {
        let link = Connection::connect(
            &self.address,
            key,
            &self.key.public(),
            wire::PROTOCOL_NAME,
            TIMEOUT,
        );
        Caller(link.unwrap())
    }

    /// The holder of the volume with the same number as its key, which has shown its records.
    pub fn client(&self, seed: u8) -> Caller {
        let mut caller = self.dial(&key(seed));
        let show = Request {
            volume: VolumeId(seed.into()),
            shown: Some(Box::new(self.records(seed))),
            ..request(Body::Show)
        };
        caller.tell(&show).unwrap();
        assert_eq!(caller.receive().unwrap().result, Ok(Reply::Done));
        caller
    }

    /// The records of a volume on this server and five that are down.
    pub fn records(&self, seed: u8) -> Shown {
        let seat = |position: u8| {
            let key = if position == 0 {
                self.key.public()
            } else {
                key(100 + position).public()
            };
            let endpoint = Endpoint {
                server: ServerId(position.into()),
                key,
                address: "127.0.0.1:1".into(),
            };
            Seat {
                endpoint,
                since: Epoch(1),
            }
        };
        let code = "4+2".parse().unwrap();
        let group = Group {
            id: GROUP,
            revision: 1,
            epoch: Epoch(1),
            code,
            members: (0..6).map(seat).collect(),
            abandoned: Vec::new(),
            former: None,
        };

        let log_seat = |server| LogSeat {
            server: ServerId(server),
            start: Start(1),
        };
        let volume = Volume {
            id: VolumeId(seed.into()),
            revision: 1,
            size_bytes: 1 << 30,
            block_bytes: 4096,
            code,
            limits: Limits::default(),
            generation: Generation(1),
            user: Some(User {
                key: key(seed).public(),
                incarnation: Incarnation(1),
            }),
            last_writer: Incarnation(1),
            log: Log {
                id: LOG,
                members: (0..6).map(log_seat).collect(),
                quota_bytes: 4 << 20,
                is_fenced: false,
                lost_members: Default::default(),
                reseating: Default::default(),
                sharing: None,
            },
            mark: Mark {
                generation: Generation(1),
                number: 0,
            },
            view: View::default(),
            pins: Vec::new(),
            shares: vec![Share {
                group: GROUP,
                epoch: Epoch(1),
                quota_parts: 400,
                pinned: Default::default(),
            }],
            ancestry: Default::default(),
            is_deleted: false,
            trashed_at_seconds: None,
            grants: Default::default(),
            name: "v".into(),
            keys: Vec::new(),
        };
        Shown {
            volume: Signed::new(volume, &manager_key()),
            groups: vec![Signed::new(group, &manager_key())],
            grant: None,
        }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.stop_server();
    }
}

pub fn request(body: Body) -> Request {
    Request {
        id: 7,
        volume: VOLUME,
        revision: 1,
        shown: None,
        priority: Priority::Guest,
        body,
        payload: Bytes::new(),
    }
}

fn answer_reports(
    mut link: Connection,
    commands: &ManagerCommands,
    sender: &Sender<HeartbeatReport>,
) -> Result<(), Error> {
    loop {
        let request = message::decode(&link.receive(message::MAX_REQUEST_BYTES)?);
        let Ok(message::Request::Heartbeat(report)) = request else {
            panic!("a server sent {request:?}")
        };
        let admission = (!report.member.is_admitted).then_some(Admission {
            incarnation: report.member.incarnation,
            server: ServerId(0),
            start: Start(1),
            sound_runs: stonework_map::Runs::since(Start(1)),
            position: 0,
            term: Term(1),
        });
        if sender.send(*report).is_err() {
            return Ok(());
        }
        link.send(&message::encode(&message::Response::Ok(
            message::Reply::ManagerCommands(ManagerCommands {
                admission,
                ..commands.clone()
            }),
        )))?;
    }
}

pub struct Reports(Receiver<HeartbeatReport>);

impl Reports {
    pub fn wait_for(&self, wanted: impl Fn(&HeartbeatReport) -> bool) -> HeartbeatReport {
        let deadline = Instant::now() + TIMEOUT;
        let next = || {
            self.0
                .recv_timeout(deadline.checked_duration_since(Instant::now())?)
                .ok()
        };
        std::iter::from_fn(next)
            .find(wanted)
            .expect("no such report came")
    }
}

/// A server drops the copy of a request that is in progress.
static NEXT_ID: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(1);

pub struct Caller(pub Connection);

impl Caller {
    pub fn tell(&mut self, request: &Request) -> Result<(), Error> {
        let mut frame = Vec::new();
        let id = NEXT_ID.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let payload = Request {
            id,
            ..request.clone()
        }
        .encode(&mut frame);
        frame.extend(payload);
        self.0.send(&frame)
    }

    pub fn ask(&mut self, request: &Request) -> Result<Reply, Refusal> {
        self.tell(request).unwrap();
        self.receive().unwrap().result
    }

    pub fn receive(&mut self) -> Result<Response, Error> {
        loop {
            let response =
                Response::decode(self.0.receive(wire::MAX_MESSAGE_BYTES)?.into()).unwrap();
            if response != Response::sign_of_life() {
                return Ok(response);
            }
        }
    }

    #[track_caller]
    pub fn assert_served(&mut self) {
        assert_eq!(self.ask(&request(Body::Show)), Ok(Reply::Done));
    }

    #[track_caller]
    pub fn assert_dropped(&mut self) {
        let outcome = self.0.receive(wire::MAX_MESSAGE_BYTES);
        assert!(
            matches!(outcome, Err(Error::Closed | Error::Io(_))),
            "the link gave {outcome:?}"
        );
    }
}
