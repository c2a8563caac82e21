//! One real server in this process, a manager that only listens, and callers that send what they
//! are told.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use stonework_control::message::{self, Reply};
use stonework_control::{Cursor, HeartbeatReport, ManagerAddress, ManagerCommands, create_key};
use stonework_map::*;
use stonework_net::{Connection, Error, tls};
use stonework_protocol::wire::{
    self, AuthRecords, Message, Request, RequestBody, RequestId, Response, ResponseBody,
};
use stonework_server::{Config, Server};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const CURSOR: Cursor = Cursor {
    stream: 1,
    position: 1,
    received_through: 0,
};
pub const VOLUME: VolumeId = VolumeId(1);
const GROUP: GroupId = GroupId(1);

pub fn key(seed: u8) -> NodeKey {
    NodeKey::from_seed([seed; 32])
}

pub fn grant_of(client: &NodeKey) -> GrantId {
    GrantId(client.seed()[0].into())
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
        let server = Server::start(config.clone()).unwrap();
        let address = server.address().to_string();
        let shutdown = Arc::new(AtomicBool::new(false));
        let flag = shutdown.clone();
        let thread = Some(std::thread::spawn(move || server.run(&flag)));
        Self {
            config,
            key,
            address,
            manager: Some(manager),
            shutdown,
            thread,
            _directory: directory,
        }
    }

    /// Starts the manager, which answers every report with `commands`.
    pub fn start_manager(&mut self, commands: ManagerCommands) -> Reports {
        let listener = self.manager.take().unwrap();
        let (sender, reports) = channel();
        let commands = ManagerCommands {
            cursor: CURSOR,
            ..commands
        };
        let thread = std::thread::spawn(move || {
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
        Reports(reports, thread)
    }

    /// Takes the data directory from the running server, and waits until that has noticed.
    pub fn lose_disk(&self) {
        let mut caller = self.client(&key(99));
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
        Caller(link.unwrap(), grant_of(key))
    }

    /// A caller that has shown its grant.
    pub fn client(&self, key: &NodeKey) -> Caller {
        let mut caller = self.dial(key);
        assert_eq!(
            caller.ask(self.auth_records(key)).unwrap(),
            ResponseBody::Authorized
        );
        caller
    }

    /// A group of this server and five that are down.
    pub fn group(&self) -> Signed<Group> {
        let shard = |position: u8| {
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
            Shard {
                endpoint,
                position,
                since: Epoch(1),
                initial_disk: None,
            }
        };
        let code = "4+2".parse().unwrap();
        let members = (0..6).map(shard).collect();
        Signed::new(
            Group {
                id: GROUP,
                revision: 1,
                epoch: Epoch(1),
                code,
                members,
                sources: vec![],
                dormant_sources: vec![],
                settled_epoch: Epoch(1),
            },
            &manager_key(),
        )
    }

    pub fn auth_records(&self, client: &NodeKey) -> RequestBody {
        let group = self.group();
        let generation = Generation(1);
        let volume = Volume {
            id: VOLUME,
            revision: 1,
            size_bytes: 1 << 30,
            block_bytes: 4096,
            code: group.claim().code,
            groups: vec![GROUP],
            generation,
            read_generation: generation,
            limits: Default::default(),
            deleted: false,
            keeps_data: false,
            spared: Vec::new(),
            naming: Default::default(),
        };
        let grant = Grant {
            id: grant_of(client),
            client: client.public(),
            volume: VOLUME,
            access: Access::Shared,
            generation,
            is_steward: false,
            attachment: None,
        };
        let volume = Signed::new(volume, &manager_key());
        let grant = Signed::new(grant, &manager_key());
        RequestBody::Authorize(Box::new(AuthRecords {
            group,
            volume: Some(volume),
            grant: Some(grant),
        }))
    }
}

/// The same records, with a record of the volume that fences their grant.
pub fn fenced(auth_records: RequestBody) -> RequestBody {
    let RequestBody::Authorize(mut auth_records) = auth_records else {
        panic!("this is no Authorize")
    };
    let volume = auth_records.volume.take().unwrap().claim().clone();
    auth_records.volume = Some(Signed::new(
        Volume {
            revision: 2,
            generation: Generation(2),
            ..volume
        },
        &manager_key(),
    ));
    RequestBody::Authorize(auth_records)
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.shutdown.store(true, Ordering::Relaxed);
        let ending = self.thread.take().unwrap().join();
        assert!(
            matches!(ending, Ok(Ok(()))) || std::thread::panicking(),
            "the server ended with {ending:?}"
        );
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
        if sender.send(*report).is_err() {
            return Ok(());
        }
        link.send(&message::encode(&message::Response::Ok(
            Reply::ManagerCommands(commands.clone()),
        )))?;
    }
}

pub struct Reports(Receiver<HeartbeatReport>, JoinHandle<()>);

impl Reports {
    /// Ends the manager. By then the server has applied every response that it was sent.
    pub fn stop_manager(self) {
        drop(self.0);
        self.1.join().unwrap();
    }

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

/// A link, and the grant that its requests name.
pub struct Caller(pub Connection, pub GrantId);

impl Caller {
    pub fn tell(&mut self, ask: RequestBody) -> Result<(), Error> {
        self.tell_in(Epoch(1), Some(self.1), ask)
    }

    pub fn tell_in(
        &mut self,
        epoch: Epoch,
        grant: Option<GrantId>,
        ask: RequestBody,
    ) -> Result<(), Error> {
        let request = Request {
            id: RequestId { task: 1, step: 0 },
            group: GROUP,
            epoch,
            grant,
            body: ask,
        };
        let mut frame = Vec::new();
        let pieces = request.encode(&mut frame);
        frame.extend(pieces);
        self.0.send(&frame)
    }

    pub fn ask(&mut self, ask: RequestBody) -> Result<ResponseBody, Error> {
        self.tell(ask)?;
        self.receive()
    }

    pub fn receive(&mut self) -> Result<ResponseBody, Error> {
        Ok(
            Response::decode(self.0.receive(wire::MAX_MESSAGE_BYTES)?.into())
                .unwrap()
                .body,
        )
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
