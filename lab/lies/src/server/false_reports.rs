//! A server that lies to the manager in every heartbeat.
//!
//! The [`Proxy`](super::Proxy) sees only the requests that a server gets, so this lie has a relay
//! of its own. Towards the server, the relay poses as the manager, with the manager's key. Towards
//! the manager it uses only the server's key, as a real liar would have to.

use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use stonework_control::message::{self, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, PROTOCOL, Request};
use stonework_control::{HeartbeatReport, load_key};
use stonework_dev::Cluster;
use stonework_map::NodeKey;
use stonework_net::{Connection, tls};

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
struct Relay {
    server_key: NodeKey,
    manager_key: NodeKey,
    manager_address: String,
    falsify: Arc<dyn Fn(&mut HeartbeatReport) + Send + Sync>,
}

/// Restarts the server `name`, each of whose reports from then on passes through `falsify`.
///
/// The relay is a thread of this process. Once that has ended, the server cannot reach its manager.
pub fn falsify_reports(
    cluster: &Cluster,
    name: &str,
    falsify: impl Fn(&mut HeartbeatReport) + Send + Sync + 'static,
) -> Result<()> {
    let (server, manager) = (cluster.node(name)?, cluster.manager());
    let relay = Relay {
        server_key: load_key(&server.key_file)?,
        manager_key: load_key(&manager.key_file)?,
        manager_address: manager.address.to_string(),
        falsify: Arc::new(falsify),
    };

    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let relay = relay.clone();
            thread::spawn(move || relay.serve(stream));
        }
    });

    cluster.stop(name)?;
    server.configure(|config| config["manager"]["addresses"] = vec![address].into())?;
    cluster.start(&[name]).map(drop)
}

impl Relay {
    /// Ends when either side hangs up, and the server then dials again.
    fn serve(&self, stream: TcpStream) -> Result<()> {
        let mut server = Connection::accept(
            stream,
            tls::server_config(&self.manager_key, PROTOCOL),
            TIMEOUT,
        )?;
        let mut manager = Connection::connect(
            &self.manager_address,
            &self.server_key,
            &self.manager_key.public(),
            PROTOCOL,
            TIMEOUT,
        )?;
        loop {
            let mut request = message::decode(&server.receive(MAX_REQUEST_BYTES)?)?;
            if let Request::Heartbeat(report) = &mut request {
                (self.falsify)(report);
            }
            manager.send(&message::encode(&request))?;
            server.send(&manager.receive(MAX_RESPONSE_BYTES)?)?;
        }
    }
}
