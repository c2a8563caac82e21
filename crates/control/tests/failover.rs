//! The search for a leader, among managers that only play their part.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use stonework_control::message::{self, PROTOCOL, Reply, Response};
use stonework_control::{ManagerAddress, ManagerClient, Refusal, RefusalKind};
use stonework_map::NodeKey;
use stonework_net::{Connection, tls};

const TIMEOUT: Duration = Duration::from_secs(1);

fn key() -> NodeKey {
    NodeKey::from_seed([1; 32])
}

/// `answer` is told how many have called before.
fn manager(answer: impl Fn(usize) -> Response + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for (number, stream) in listener.incoming().enumerate() {
            let _ = Connection::accept(stream.unwrap(), tls::server_config(&key(), PROTOCOL), TIMEOUT).and_then(
                |mut link| {
                    link.receive(message::MAX_REQUEST_BYTES)?;
                    link.send(&message::encode(&answer(number)))
                },
            );
        }
    });
    address
}

fn refuse(kind: RefusalKind) -> Response {
    Err(Refusal::new(kind, "it waits"))
}

fn call(addresses: Vec<String>) -> Result<(), Option<RefusalKind>> {
    let client = ManagerClient::new(NodeKey::from_seed([2; 32]), ManagerAddress { addresses, key: key().public() });
    client.with_timeout(TIMEOUT).set_rebuild_rate(None).map_err(|error| error.refusal())
}

#[test]
fn a_call_outlasts_its_timeout_while_one_takeover_follows_another() {
    // The pauses between so many tries add up to more than the timeout.
    let late = manager(|number| if number < 10 { refuse(RefusalKind::Standby) } else { Ok(Reply::Done) });
    assert_eq!(call(vec![manager(|_| refuse(RefusalKind::NotLeader)), late]), Ok(()));
}

#[test]
fn a_call_ends_when_no_leader_ever_comes() {
    for kind in [RefusalKind::NotLeader, RefusalKind::Standby] {
        assert_eq!(call([(); 2].map(|()| manager(move |_| refuse(kind))).into()), Err(Some(RefusalKind::NotLeader)));
    }
}

#[test]
fn a_manager_that_hangs_is_left_alone_while_another_takes_over() {
    let (hung, calls) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicUsize::new(0)));
    let (address, counter) = (hung.local_addr().unwrap().to_string(), calls.clone());
    std::thread::spawn(move || hung.incoming().inspect(|_| _ = counter.fetch_add(1, SeqCst)).collect::<Vec<_>>());
    let heir = manager(|number| if number < 1 { refuse(RefusalKind::Standby) } else { Ok(Reply::Done) });
    assert_eq!((call(vec![address, heir]), calls.load(SeqCst)), (Ok(()), 1));
}
