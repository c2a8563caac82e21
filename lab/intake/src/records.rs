//! All that the server needs of a manager: its admission, and the records of volumes.

use std::net::TcpListener;
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::{Result, bail};
use stonework_control::ManagerCommands;
use stonework_control::message::{self, Reply, Request, Response};
use stonework_map::*;
use stonework_net::{Connection, tls};
use stonework_wire::Shown;

use crate::host::TIMEOUT;

pub const GENERATION: Generation = Generation(1);
pub const GROUP: GroupId = GroupId(1);
pub const LOG: LogId = LogId(1);

pub fn manager_key() -> NodeKey {
    NodeKey::from_seed([255; 32])
}

pub fn host_key(number: u8) -> NodeKey {
    NodeKey::from_seed([number; 32])
}

/// Answers heartbeats for good. The channel tells when the server is admitted.
pub fn start_manager(listener: TcpListener) -> Receiver<()> {
    let (sender, admitted) = channel();
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let config = tls::server_config(&manager_key(), message::PROTOCOL);
            _ = Connection::accept(stream, config, TIMEOUT).map(|link| answer(link, &sender));
        }
    });
    admitted
}

fn answer(mut link: Connection, admitted: &Sender<()>) -> Result<()> {
    loop {
        let frame = link.receive(message::MAX_REQUEST_BYTES)?;
        let Request::Heartbeat(report) = message::decode(&frame)? else {
            bail!("a server sends only heartbeats");
        };
        let mut commands = ManagerCommands::default();
        match report.member.is_admitted {
            true => _ = admitted.send(()),
            false => {
                commands.admission = Some(Admission {
                    incarnation: report.member.incarnation,
                    server: ServerId(0),
                    start: Start(1),
                    sound_runs: Runs::since(Start(1)),
                    position: 0,
                    term: Term(1),
                })
            }
        }
        link.send(&message::encode(&Response::Ok(Reply::ManagerCommands(
            commands,
        ))))?;
    }
}

/// A volume that `holder` has opened, on this server and on others that do not exist.
pub fn records(
    id: VolumeId,
    holder: PublicKey,
    server: &Endpoint,
    code: Code,
    quota_parts: u64,
) -> Shown {
    let absent = |position: u8| Endpoint {
        server: ServerId(position.into()),
        key: PublicKey([position; 32]),
        address: "127.0.0.1:1".into(),
    };
    let endpoints = [server.clone()]
        .into_iter()
        .chain((1..code.width() as u8).map(absent));
    let since = Epoch(1);
    let group = Group {
        id: GROUP,
        revision: 1,
        epoch: since,
        code,
        members: endpoints.map(|endpoint| Seat { endpoint, since }).collect(),
        abandoned: Vec::new(),
        former: None,
    };

    let seat = |position| LogSeat {
        server: ServerId(position as u32),
        start: Start(1),
    };
    let volume = Volume {
        id,
        name: format!("volume-{}", id.0),
        revision: 1,
        size_bytes: 1 << 40,
        block_bytes: BLOCK_BYTES as u32,
        code,
        generation: GENERATION,
        user: Some(User {
            key: holder,
            incarnation: Incarnation(1),
        }),
        last_writer: Incarnation(1),
        mark: Mark {
            generation: GENERATION,
            number: 0,
        },
        shares: vec![Share {
            group: GROUP,
            epoch: since,
            quota_parts,
            pinned: Default::default(),
        }],
        log: Log {
            id: LOG,
            members: (0..code.log().width()).map(seat).collect(),
            quota_bytes: 0,
            is_fenced: false,
            lost_members: Default::default(),
            sharing: None,
            reseating: Default::default(),
        },
        is_deleted: false,
        trashed_at_seconds: None,
        limits: Default::default(),
        view: Default::default(),
        pins: Default::default(),
        ancestry: Default::default(),
        grants: Default::default(),
        keys: Default::default(),
    };
    Shown {
        volume: Signed::new(volume, &manager_key()),
        groups: vec![Signed::new(group, &manager_key())],
        grant: None,
    }
}
